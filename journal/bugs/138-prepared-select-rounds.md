# A prepared SELECT rounded a widened column

**Found by.** An independent tester (a model), on the clients.

**How it showed.** After REAL was widened to DOUBLE, asyncpg got 123456792.0 for 123456789.125 from a statement that it had prepared before.

**Cause.** Values were converted to the promised type through text, in the belief that a value which does not fit fails to parse.
Floating-point types round instead, and BLOB decodes base64.

**Fix.** Each converted value is compared with the original. If it differs, the client gets the error that makes a driver prepare again.

**Failed attempts and wrong guesses.** Refusing every change of type would not do, since a parameter's value may rightly decide a column's
type.

**Cost.** None where types are as promised.

**Test.** `PostgresValuesTest.aPreparedSelectNeverRoundsAColumnWhoseTypeHasChanged`. It fails without the fix.

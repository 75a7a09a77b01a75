# Numbers changed on their way into a column, and a HUGEINT failed in Arrow

**Found by.** Two independent testers (models), on clients, as leads.

**How it showed.** From Arrow or `Producer.add`, 1e-60 became 0 in a REAL, the double 1000000000000000256 became ...300 in a BIGINT, and 2^53+1 became 2^53 in a DOUBLE. A HUGEINT of 39 digits gave `INTERNAL` in an Arrow result.

**Cause.** `ColumnBuilder` checked only for overflow, and took a double by its shortest spelling, which is not its value above 2^53. Arrow's decimal setter checks the declared 38 digits.

**Fix.** A whole number now goes in exactly or is refused. A fraction still becomes the nearest REAL or DOUBLE, as text does, unless that is zero or infinite. An Arrow `date64` with a time of day is refused; it was cut. Wide decimals are copied into Arrow bit for bit, since 128 bits hold every HUGEINT; a reader that validates the precision will object to such a value, which is better than no result.

**Cost.** Writes that were rounded in silence, such as the integer 16777217 into a REAL, are refused.

**Test.** `RowFormatTest.anArrowNumberIsStoredExactlyOrRefused` and `aHugeintOfThirtyNineDigitsReachesArrow`. `date64` has no test.

# A whole DECIMAL parameter was an integer

**Found by** an independent tester (a model), on analysts' SQL.

**How it showed.** With the DECIMAL 1000, `wh // $1` lost its fraction and `wh * $1` overflowed. A typed INTEGER beside a TINYINT became one.

**Cause.** A parameter that can decide a type is planned as a literal, and digits without a point are an integer to DuckDB.

**Fix.** Such a literal is cast to a DECIMAL of its digits, whichever port it came by. A typed INTEGER is cast as a typed BIGINT is.

**Cost.** An INSERT over HTTP with typed INTEGERs goes through DuckDB.

**Test.** `TypedParametersTest.aTypedValueActsAsItsLiteral`.

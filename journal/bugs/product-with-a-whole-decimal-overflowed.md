# A product with a whole DECIMAL parameter overflowed

**Found by** an independent tester (a model), which compared that day's fixes with the last release and PostgreSQL 18.

**How it showed.** `numeric(12,2) * $1` failed for the decimal 10000000000. No release had this.

**Cause.** The parameter had become a DECIMAL of just its digits, and DuckDB keeps a product of short DECIMALs within 18 digits.

**Fix.** From ten digits on it has at least 19, as the BIGINT had that it was before.

**Cost.** None.

**Test.** `test_a_product_with_a_long_whole_numeric_parameter`.

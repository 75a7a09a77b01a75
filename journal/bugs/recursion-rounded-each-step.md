# WITH RECURSIVE rounded each step

**Found by** an independent tester (a model), which compared the port with PostgreSQL 18.

**How it showed.** A running balance from `0::numeric` gave 13 for 12.50.

**Cause.** DuckDB casts each step to the types of the start. PostgreSQL's `numeric` has no fixed scale.

**Fix.** The start is widened, and the step translated again, until the types hold it (`Recursions`). A scale that keeps growing, as with interest, gets 24 places and fails where it would round.

**Cost.** A step is translated up to a few times. Unrounded products and quotients are refused once their digits are not sure.

**Test.** "Recursion" in `postgres_dialect.sql`.

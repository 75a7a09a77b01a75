# A value that could never fit invited retries

**Found by** an independent tester (a model), on the PostgreSQL port.

**How it showed.** A `bytea` parameter of 24 MB in hex got the retryable `53200` on an idle node of 1.5 GiB.

**Cause.** Its message and portal take 183 MiB, and all of the port's connections may hold 160. Only the node's higher ceiling for one borrower counted as never fitting.

**Fix.** A connection that alone would pass the port's limit gets `54000`.

**What failed or was guessed wrong.** The same value as a literal did not show it, since SQL text has a lower limit.

**Cost.** None.

**Test.** `MemoryReservationTest`.

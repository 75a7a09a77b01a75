# Many accepted DELETEs or ERASEs outgrew the SQL process

**Found by** two independent testers (models), one on overload and one on erasure.

**How it showed.** After 44 DELETEs of 250 pairs each, a table of 60,000 rows answered `TOO_LARGE` on every node, and `resolved` stopped. So did a table of 1,000 rows with 40 waiting ERASEs of 250 kB, whose rewrite then failed for good.

**Cause.** All of a table's conditions went into one statement. DuckDB takes up to 800 bytes and 3 µs to plan a character of them, whatever the rows. Only their count and each one's length were limited.

**Fix.** A read's SQL takes conditions until it has 48 KiB of them. The rest [run one at a time](../../docs/internals/stored-conditions.md), in reads and in merges. A new ERASE gets `OVERLOADED` while the waiting ones take 2 MiB.

**Wrong guesses.** A hard budget of 288 KiB still let a lookup get `OVERLOADED` on a node of 1.5 GiB. A hard budget of 48 KiB made a scan beside one ERASE of 10,000 values seven times slower, and that is the use which the manual advises. So the condition that crosses the budget stays inline.

**Cost.** Five to nine of the largest ERASEs can wait, not 100. A lookup by primary key that all of 768 KiB of DELETEs reach takes seconds.

**Tests.** `StoredConditionsTest.aReadsSqlHasOneLongConditionAtMost`, `DeleteConditionsTest.erasesAreRefusedWithAHintOnceTheWaitingOnesAreLarge`, and the tables `crowded` and `waiting` in `ReleasedDataTest`.

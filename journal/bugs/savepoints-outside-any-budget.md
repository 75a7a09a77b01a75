# Savepoints with long names ended a node

**Found by** a developer (a model), reading the PostgreSQL port.

**How it showed.** Two connections made 1,100 savepoints with names of 500 KB, and the node ended with `OutOfMemoryError`.

**Cause.** Savepoints were bounded only by count. Each also keeps the settings of its time, and a setting can hold a megabyte of tokens.

**Fix.** A connection's settings and savepoints take from the port's memory beyond their first 64 KiB, and are refused with `53200` when that is full.

**Cost.** A sum over the changed settings at each `SET` and `SAVEPOINT`.

**Test.** `PostgresBlocksTest.savepointsTakeFromThePortsMemoryUntilTheirBlockEnds`.

# An INSERT read the columns of an old cut and filled today's

**Found by** an independent tester (a model), on the clients and the PostgreSQL protocol.

**How it showed.** A block read, another connection dropped one column and added one, and the block's `INSERT INTO t SELECT * FROM t` put each value one column on. An INSERT with `at` did the same on every port.

**Cause.** A block compared columns only from its first write on. The leader's check cannot see it, since the batch was built for today's columns.

**Fix.** A block gets `40001` if the table that it writes has changed since its cut, other than by added columns. On any port, an INSERT with a star and no list of columns is refused if it reads its target at a cut where another column stood in some place. A list of columns is taken at its word.

**Cost.** A block that an ALTER overtakes must start again.

**Test.** `PostgresBlocksTest.rowsThatWereReadBeforeAnAlterGoToNoOtherColumns`.

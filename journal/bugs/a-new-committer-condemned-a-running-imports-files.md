# A new committer condemned the files of a running import

**Found by** `CopyTest.theNodesShareTheWorkAndEveryRowComesOnceThoughOneStops`, once, on a loaded machine.

**How it showed.** A node stopped during a COPY, which then failed with "The table changed while these rows were written". No row was wrong.

**Cause.** A turn's files are named after the version at which it began, and the committer spares them while the turn lasts. A new committer took the turn for one that began at its own newest version. Two sweeps later it condemned the files. That the stopped node was the committer was inferred from the error, and not seen in the log.

**Fix.** Before it condemns, a committer already asks every node for the oldest version of its seals. The answer now covers that node's turns too.

**Cost.** None.

**Test.** `TableMaintenanceTest.aNewCommitterSparesTheObjectsOfAnEditThatIsRunning`.

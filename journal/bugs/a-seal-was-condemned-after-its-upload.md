# A seal was condemned between its upload and its commit

**Found by** one failure of `UpkeepTest.anUploadThatOutlastsSeveralSweepsIsCommitted` on a busy machine.

**How it showed.** A file that had outlasted several sweeps was refused just after its upload had ended, and its rows were sealed and uploaded again. No row was lost.

**Cause.** Nodes told the sweeper only of running uploads. A file that waited for its committer was protected by nothing.

**Fix.** The sealer answers instead, for each seal from when it is taken until it is done or lost.

**Cost.** While a node cannot finish a seal, the table's later stray objects are not collected.

**Test.** `UpkeepTest.anUploadedSealThatWaitsForItsCommitterOutlastsSeveralSweeps`.

# A seal was condemned when its node answered late

**Found by** reading why two tests of `UpkeepTest` can fail on a starved machine.

**How it showed.** A file whose upload outlasted two sweeps was refused, and its rows were sealed and uploaded again. No row was lost.

**Cause.** The sweeper asks every node which seals are on their way, and took 2 s without an answer for "none". A node that is busy or behind a narrow link is the likeliest to be late, and to have a slow upload.

**Fix.** A running node that does not answer may have any seal, so that sweep condemns nothing. The seals of a node that is down are condemned as before.

**Cost.** While the committer cannot reach a running node, new stray objects of the table stay.

**Test.** `UpkeepTest.aRunningNodeThatDoesNotAnswerTheSweeperKeepsItsUpload`.

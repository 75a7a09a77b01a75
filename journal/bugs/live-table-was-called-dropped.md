# A live table was called dropped

**Found by** an independent tester (a model) with a recorded load, 11 times in 19 s with two voters killed.

**How it showed.** While a restarted node waited for the controller, a split query on another node got `NOT_FOUND`: "No table has ID ...; it may have been dropped".

**Cause.** Without a quorum the restarted node still counted as up, and was given parts before it had any cluster state. It looked the table up in the empty state. Only a transient error moves a part elsewhere.

**Fix.** The empty state answers `UNAVAILABLE` to every lookup by ID, which covers scans, batches and publishing too. A part also moves after `NOT_FOUND`, for a node that has a state but has missed a CREATE.

**Cost.** A split query on a table that is purged meanwhile tries the other nodes before it fails.

**Test.** `ClusterStateTest.aNodeThatHasNoStateCallsNoTableDropped`.

# A second process under a live node's ID shut the real one out

**Found by** an independent tester (a model), by reading.

**How it showed.** An empty node was started by mistake under the ID of a running one, and waited. At the real node's next pause, crash or restart it took the ID, so the cluster lost a disk, and the real node stayed out.

**Cause.** The controller took any waiting process for a replacement as soon as the holder was down.

**Fix.** A run that was already asking while the holder answered is no replacement for a failed node, and does not get the ID unless the holder is declared gone. The run remembers that and tells each leader, so an election changes nothing.

**Cost.** A replacement that is started before the old node is stopped must be started again. It says so.

**Tests.** `NodeIdTest.aSecondProcessUnderALiveNodesIdStaysOutWhenThatNodeCrashes` and `SuccessionTest.aProcessThatHasRunBesideTheHolderDoesNotGetTheIdInItsPause`.

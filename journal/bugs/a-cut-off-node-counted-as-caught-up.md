# A node that was cut off from its leaders counted as caught up

**Found by** an independent tester (a model), on the fixes to the core.

**How it showed.** One of five nodes lost its links to all others but one. It stayed `up` and `caught_up` and was never replaced, so a restart of another node by the manual stopped partitions. A drain moved a replica onto it.

**Cause.** A follower hears from its leader that it is behind, so one that hears nothing says that it is not. The controller knew of the broken links, but used that only to choose leaders. Once [syncs took detours](a-cut-at-the-controllers-leader-stopped-partitions.md), one working link was enough to stay up.

**Fix.** The controller shows a node as not caught up while it is cut from one of its leaders, and gives up no running replica for a set with a broken link. A node that is the common end of several broken links is replaced after `cluster.replace_after`. Its former peers go on probing it, since it would otherwise get its replicas back at once.

**Cost.** One broken link keeps its ends from being `caught_up`, and can hold up a drain, until it is mended. A new leader of the controller needs up to 3 s to believe a cut, and starts the time to replacement again.

**Tests.** In `SimulationTest`: `aNodeCutFromItsPeersIsNotCaughtUpAndIsReplacedUntilItReachesThem`, `aDrainMovesNoReplicaBehindABrokenLink` and `oneBrokenLinkMovesNothing`. `FailoverTest.aNodeReplacedForItsBrokenLinksGetsNothingBackUntilTheyWork`.

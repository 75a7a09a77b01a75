# Two shortcuts let commits into a copy of the store

**Found by** an independent tester (a model), on [the poll of the voters](one-node-commits-to-a-current-copy.md). No release had the poll.

**How it showed.** Each time a node's gateway failed over to an up-to-date copy, and rows that it acknowledged as `durable` were only there.

| With | Cause |
|---|---|
| One of three nodes down, and a short outage of the store. 60 rows in 36 s | A voter that lacked the previous root too lost a tie, so that one on an old copy could not stop a sound node. After one commit had slipped in, the only sound voter was such a one |
| Two voters paused for 6 s, until 3 s before the failover | A voter that had been silent was not waited for in the next 10 s, so that paused voters would delay only one commit |

**Fix.** Both shortcuts are gone. A tie refuses the commit, and a voter is passed over only while it is silent.

**Cost.** With two nodes running and one on an old copy, neither commits. While most voters are paused, each commit can wait 2 s or more.

**Test.** `CurrentCopyTest.aCommitThatSlipsIntoTheCopyInAnOutageIsTheLast` and `nodesThatWereSilentAreWaitedForOnceTheyAreBack`. The tests of the two shortcuts went with them.

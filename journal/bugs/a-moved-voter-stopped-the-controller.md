# A moved voter that won an election stopped the controller

**Found by** an independent tester (a model), as a lead. A developer (a model) reproduced it.

**How it showed.** In a store outage, a voter that had left the machine which all had shared was elected. It decided nothing and renewed no lease until the store was back.

**Cause.** Such a leader [must tell the store first](108-a-copy-replaced-a-live-cluster.md). A voter that had not moved could have led, but only an impaired leader gave way.

**Fix.** It gives way after 2 s. A voter that has moved too declines, so that they do not pass the lead around.

**Cost.** None known.

**Test.** `ClusterRecordTest.aMovedVoterThatWinsAnElectionInAnOutageGivesWay`.

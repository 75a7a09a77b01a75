# A cluster waited for an operator without saying so

**Found by** an independent tester (a model), who cut the power of six nodes and brought five back.

**How it showed.** Half of the partitions waited for the missing node, as they must. `/health` said `serving`, and errors named only the partition's leader, which was up.
When the missing node was a voter, the reason changed with each voter that was asked, and never named a command.

**Fix.** A recovery that has lacked a stopped replica's answer for 3 s reports that node. The controller's leader passes the union on in each sync, and `Cluster.explain` adds it, or the node's own wait, to errors.
A voter's answer that knows the cause is kept for 8 s against those that do not.

Working it out from the state, as a stopped replica beside too few that are `caught_up`, needed no message. But `caught_up` is one flag for a whole node, so it would name nodes that nothing waits for, and advise a command that can lose rows.
Failing the health check was rejected too: a balancer would then take every node out, although half of the writes succeed.

**Test.** `VoterDiskTest.everyNodeKeepsNamingTheMissingVoterAndTheCommand`, and `MissingReplicaTest`.

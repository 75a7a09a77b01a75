# One move made a repeated aggregate run twice

**Found by** reading, after 24% of the aggregates over the last 10 s had failed at 12M rows a second on 300 nodes. That run was not traced, so this may not be its only cause.

**Cause.** A batch starts from the coordinator's last answer. If any partition had a new epoch since, the batch did all its work, was thrown away, and the read ran by itself. In a large cluster some leader moves every few seconds.
A leader also kept only its last 32 rollups of hot rows, for 5 s. With many coordinators or slow answers, each read the same rows again.

**Fix.** The batch asks the new leader whether the earlier rows have survived, as a read by itself does. A leader keeps 256 rollups for 12 s, and sends those that a read needs as one.

**Cost.** One more round trip in the first batch after a move. The gain was not measured on a cluster.

**Test.** `BatchRecoveryTest.onlyWhatANodeLeavesIsReadElsewhere`, and `RollupScanTest.aCoordinatorThatHasMissedManyQueriesGetsTheirRollupsAsOneAndReadsNothing`.

# A DELETE's values outlived `erased`

**Found by** a developer (a model), who listed it as a known issue.

**How it showed.** After `DELETE ... WHERE name = 'Ann'`, an ERASE of her rows reached `erased`. The name was still in the store and in the controller's log.

**Cause.** The condition was part of the table's definition for good.

**Fix.** At feature level 6 a DELETE stores [positions](../positions.md). It never keeps text, and keeps a number only beyond 32 MiB of positions.

**Cost.** See that note.

**The voters' files.** A value that level 5 stored also stayed in the voters' logs and snapshots after its DELETE was converted. Ratis purges only closed segments, and keeps two snapshots.
A node's scrub now has `LogScrubber` read those files. If they have an old condition that the table no longer has, it takes a snapshot and purges the log. If that is in the open segment, the lead first changes hands, since a new term closes the segment on every voter.
Two other ways were rejected on reading. `RaftLog.onSnapshotInstalled` closes the segment without regard to appends. Stopping Ratis to delete the files needs a follower that has applied its whole log, which a busy controller never has.

It costs one election, at the first such ERASE after the raise; a later one needs another only if more was converted meanwhile. On an overloaded machine, the slowest DDL beside it took 3.8 s and the slowest write 0.2 s. `erased` also waits for a voter that cannot open its log.
It held on three processes beside writes and DDL, with a voter that had caught up from a snapshot, and with all voters killed as the segment closed.

**The store's landmarks.** An independent tester (a model) then found the value in the store, in three clusters of three. A landmark's root has the whole definition, and the scrub kept those. Our test's table had too few commits to have one.
A scrub now gives them up (`CommitPlanTest.aScrubGivesUpTheLandmarksSinceTheirRootsHaveEarlierDefinitions`, which failed without that). So a `since` from before an ERASE may have to look at every manifest.

**What was left, and has since been fixed.** `erased` did not wait for a conversion, so the values of a DELETE that was converted later went only with the next ERASE. A log that was set aside as `control-unused-*` was left to the operator.

**Test.** `ErasureTest.noValueInTheConditionOfADeleteOutlastsAnErase`, with names and numeric IDs of one row and of 100,000. `ConversionTest.noFileHasTheValueOfAConvertedDeleteAfterAnErase` and `LogScrubTest`.

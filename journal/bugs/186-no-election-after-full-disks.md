# After full disks the controller never elected a leader

**Found by** an independent tester (a model), on the log.

**How it showed.** An election fell in a time when the voters' disks were full. A minute after the space was freed there was still no leader, and no further election.

**Cause.** A candidate that cannot write its new term ends its election thread, and stays a candidate. Ratis tells nobody.

**Fix.** A candidate that has not asked for a vote in 6 s of the watcher's own time [opens its log again](185-one-failed-write-silenced-a-voter.md). Timing every
long candidacy would have been simpler, but a voter that is merely cut off is a candidate too. It keeps its gate, since the election may be for a leader that
is dead and will never answer. The term that it had in memory is written before it starts, and a leader of an earlier term is now told so and gives way,
where the gate used to drop its messages.

**Cost.** None in normal running.

**Test.** `VoterDiskTest.aCandidateThatCouldNotWriteItsTermStandsAgainWithoutTheLostLeader`.

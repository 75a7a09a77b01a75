# A damaged segment of the leader's log kept a voter out

**Found by** a developer (a model), by reading. Another showed it on real nodes.

**How it showed.** After three crashes of all nodes, the controller's leader lost its disk, and one bit flipped in each closed segment of its successor's Raft log. The emptied voter did not catch up.
When the third voter then stopped, the controller had no quorum, although two voters ran.

**Cause.** Ratis reads old entries from the disk when a voter needs them, and tries a damaged one without end. Only the next snapshot ended that, up to 1,000 entries later, and without a quorum none came.

**Fix.** Every second the leader reads the entries that some voter lacks. If it cannot, it takes a snapshot of the state in its memory, which purges those segments, and Ratis sends that.
Opening the log again would have cut it off at the damage, and lost a copy of the later entries.

**Wrong guesses.** Two scenes held without the fix. Ratis takes a snapshot when it is closed in good order, and it drops segments from memory only when a term begins on a voter that has applied them.

**Cost.** While a voter is down, up to `cluster.snapshot_every` look-ups a second.

**Test.** `VoterDiskTest.aSegmentThatIsDamagedUnderTheLeaderKeepsNobodyOut` fails without the fix. On real nodes the voter now rejoins within seconds.

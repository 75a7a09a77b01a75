# A merged `TokenSet` called rows durable that a restore had lost

**Found by** an independent tester (a model), on the clients.

**How it showed.** A job merged a `replicated` acknowledgment, all disks were lost, and it merged one from the restored cluster. A wait for the merged token said `durable`, though the first token alone got `POSITION_LOST`.

**Cause.** The set let a later epoch stand for any replicated position, as if those could never be lost. A test asserted just that.

**Fix.** It keeps the highest position of each epoch, whatever the level. Durable ones are kept too, since restoring a backup can lose them.

**Cost.** A set that lives long grows by one position for each change of a partition's leader.

**Test.** `TokenSetTest.aPositionThatARestoreMayHaveLostIsNotHiddenByALaterEpoch`, in place of the one that asserted the merge.

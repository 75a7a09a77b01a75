# Waiting followers filled a small heap

**Found by** an independent tester (a model), on the operator's side.

**How it showed.** About 1,400 followers, each with a list of 1,000 IDs, ended a node of 384 MiB.

**Cause.** Two things were bounded by count alone: paused statements, and the caches of parsed statements and plans, whose trees are many times their text. Followers with large parameters also kept the memory for requests for as long as they waited, so that other statements were refused.

**Fix.** `PausePlaces` charges each pause to a share. A follower moves its bytes there, and is refused with a hint when that is full. The caches are `Droppable`: the collector empties them before the heap runs out. Soft values would not do, since the keys are trees too.

**Cost.** 10,000 small followers need a node of about 1.5 GiB, and the smallest takes under 3,000. A node that is short of heap plans its statements again.

**Test.** `SmallNodeRequestsTest.followersAreRefusedByTheirBytesAndLeaveOtherRequestsTheirMemory`. Only the tester's script shows the caches.

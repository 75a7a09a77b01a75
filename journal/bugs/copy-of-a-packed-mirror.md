# A copy of a packed mirror ended its node

**Found by** an independent tester (a model), on the write path at its limits.

**How it showed.** Ten million rows shared one key, and took 8.5 MB in a mirror. Lookups of another key made a second node ask for a copy. The owner ran out of heap within seconds.

**Cause.** A step of a copy could end only between two of the mirror's 256 parts. So it unpacked all rows of a key into one array, and copied those twice. No budget counted any of the three.
Handovers and second owners use the same copy.

**Fix.** `PartReader` holds a part as it was, still packed, and unpacks only the rows of one step. A step that reaches 1 MiB ends within its part. Entries that come meanwhile wait behind the part's older rows,
so the copy has them in the same order. The donor borrows what the reader holds from the memory for copies, and refuses the copy if it cannot.

No message changed. A copier only hands its place back, so the donor puts a number there that is good for one step. A repeated question is then refused, where it would have skipped rows.
Refusing every large part would have been simpler, but one placeholder key would then have kept a table from having a second owner.

**Cost.** A copy runs at the same pace, and may now take 1 MiB in a step. A mirror in which one part takes over a 32nd of `node.memory` while packed is not copied. Its owner still answers.

**Test.** `MirrorCopySourceTest.aKeyWithVeryManyPackedRowsIsCopiedInSmallStepsWhileMoreCome` and `aStepWithinAPartIsGivenOnlyOnceAndOnlyIfItsRestCanBeHeld`. Both fail with the step's limit taken out.
In the tester's case, all three nodes ended up with the mirror.

# Two clusters that go on from one plain copy of the store share positions

**Found by** a developer (a model), while fixing [views on an old copy](views-kept-rows-that-an-old-copy-lacked.md).

**How it showed.** A cluster went on from a copy of the store, and later from the same copy again. The second time, the same positions named other rows, and an index of the first gave wrong results.

**Cause.** A cluster without disks starts a fixed step above its record's epochs. Only a record that `restore` has marked is also numbered by the clock.

**Not fixed yet.** A saved view or index is now checked against its table, which mends what was seen. A token of the first cluster can still pass in the second.
Numbering every such start by the clock would end it, and has not been tried: it would put positions above 2^53 after any loss of all disks.

**Expected to fail.** `IdentityTest.expectedFailureOfTheEpochsOfTwoClustersThatGoOnFromOnePlainCopy`.

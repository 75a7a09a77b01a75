# Two clusters that went on from one plain copy of the store shared positions

**Found by** a developer (a model), while fixing [views on an old copy](views-kept-rows-that-an-old-copy-lacked.md).

**How it showed.** A cluster went on from a copy of the store, and later from the same copy again. The second time, the same positions named other rows. The first one's tokens passed, and its index gave wrong results.

**Cause.** A cluster without disks started a fixed step above its record's epochs. Only a record that `restore` has marked is numbered by the clock, and nothing tells a copy from the store itself.

**Fix.** Every restore from the store skips a random number of epochs, under 2^17. The epoch is so a mark of the incarnation that tokens, saved views, rows and released clients all carry already.
A token of the other cluster gets `POSITION_LOST`, and its views are made again.

Whether the tables are newer than their record is still judged by the ceiling before the skip. Otherwise the draw could hide that, and the cluster would share an incarnation with their pointers.

**What is left.** The two can still meet by chance: about once in 65,000 for each epoch that a partition goes through. Clusters that share nothing cannot be kept apart for certain, and positions below 2^53 have 21 bits of epoch.

| Idea | Why not |
|---|---|
| Numbering by the clock | It puts positions above 2^53 after any loss of all disks |
| The clock, modulo 2^17 | Two that start within a minute, as a script starts them, meet after a few failovers |
| A 64-bit mark in each token | Not built. Java clients make tokens from acknowledgments and merge them, so released ones would drop it, and positions in rows would have none |

**Cost.** Positions pass 2^53 after about 24 losses of all disks, and 14 at the least. It was over 100.

**Test.** `FirstEpochsTest.clustersThatGoOnFromOnePlainCopyStartAtOtherEpochs` and `aRecordThatIsOlderThanItsTablesLeadsAboveTheirIncarnationAndEpochs`.

**Expected to fail**, for what is left: `RestoredNumbersTest.expectedFailureOfTheEpochsOfTwoClustersFromOnePlainCopyWhoseDrawsMeet`.

**Since then,** tokens and saved views [name their history](../history-ids.md), and that expected failure is a test of the right value. The draw still keeps bare positions apart.

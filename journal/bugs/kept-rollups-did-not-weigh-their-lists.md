# Sums over changing lists ended a worker

**Found by** an independent tester (a model), on budgets.

**How it showed.** One client summed the rows of 300 long account names, with another list each time. After about 1,000 statements a node that only scanned ran out of heap.

**Cause.** Workers and coordinators keep small rollups by their question. The caches weighed only the answers, at about 1 KB each, while each question held its whole list.

**Fix.** An entry weighs its question too: its values, columns and retention floors.

**Cost.** A rollup whose list outweighs the cache is computed each time.

**Test.** `RollupScanTest.aRollupWhoseListOutweighsTheMemoryForAnswersIsNotKept` fails without the fix.

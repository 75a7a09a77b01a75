# A second ERASE expired a write from after the first

**Found by** an independent tester (a model), checking a record of requests.

**How it showed.** A read `at` a write from after an ERASE worked. After another ERASE, even of no row, it got `CUT_EXPIRED`.

**Cause.** Only the last fence was kept, so the write seemed to know no ERASE at all.

**Fix.** An ERASE of no row leaves the fence where it is. From feature level 6, each kept footprint also keeps its first fence.

**Cost.** A position for each partition and footprint in the definition. At level 5, and once footprints have been merged, such a read can still be refused.

**Test.** `DeleteConditionsTest.aWriteBetweenTwoErasesCountsAsLaterThanTheFirst`.

# `at` writes' tokens gave fewer rows after retention

**Found by** an independent tester (a model), on histories of requests.

**How it showed.** The same `at`, made of writes' tokens, gave two rows and later one, where `CUT_EXPIRED` is promised.

**Cause.** A write's token names no retention floors, and such a cut was given the present ones.

**Fix.** It is given none, so it expires under any floor that removes a row up to it. We looked for a way to keep the floors that are older than the write, and found none:
a floor's positions are the durable ones, so a token beyond them may still have been read before the floor came.

**Cost.** On a table from which retention has removed rows, `at` with only writes' tokens works only with a filter on time. A query's cut or a watermark's token works as before, with or without writes' tokens beside it.

**Test.** `CutChooserTest.writesTokensAloneTakeNoFloors`.

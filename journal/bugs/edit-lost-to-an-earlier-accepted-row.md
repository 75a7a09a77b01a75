# An edit lost to an earlier accepted row

**Found by** an independent tester (a model), on the clients.

**How it showed.** A batch of 30 MB was accepted. An INSERT with a producer and `after` that batch then corrected one key, and in 5 to 8 of 12 tries the earlier value stayed.

**Cause.** An INSERT or COPY ranks just after a fresh cut of its table. That was chosen without the request's `after`, and so had only replicated rows.

**Fix.** The cut is chosen with `after`.

**Cost.** The edit waits for those rows, and gets `POSITION_LOST` if they were lost.

**Test.** `SerialEditsTest.anInsertOutranksTheRowsThatItIsToComeAfter`.

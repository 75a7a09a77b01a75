# Two lost replies kept a table from becoming durable for minutes

**Found by** an independent tester (a model), on the core. The fix for [slow stores](nothing-drained-to-a-slow-store.md) caused it, and no release had it.

**How it showed.** For 20 s a gateway gave no answer to uploads, and left their connections open. Long after it was mended, nothing of that table had become durable.

**Cause.** An overdue upload got one copy. If that was lost too while the store answered other requests, the link was taken for narrow, and both were given up to 14 minutes.

**Fix.** While all copies are silent, another is sent each time that the wait has tripled. Asking the store whether the file has arrived would cost no bandwidth, but would not help with lost requests, or with a file's parts.

**Cost.** On a link that has just turned narrow, the first upload may be sent three or four times: at 220 kB/s, 70,000 rows were durable after five minutes, against 91,000, in one run each. After a fault of this kind, an upload can still wait twice as long as the fault has held it up.

**Test.** `StorePolicyTest.uploadWhoseCopyIsLostTooGetsAnother`.

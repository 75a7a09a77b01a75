# A batch that was called `not_written` in an outage landed after a restore

**Found by** a developer, who documented it as a limit; an independent tester (a model) showed it on running nodes.

**How it showed.** While the store was down, a status call fenced an attempt that was held up on its way, and the client sent the rows under another ID. All disks were lost. The restored cluster took the held-up attempt.

**Cause.** The fence was only replicated, and went with the disks. Opening a producer never waits for its fence, so it had the same hole with the store up.

**Fix.** A write may name the cluster's incarnation, which a status call gives, and no other incarnation takes its rows. A retry of rows that are there is still a duplicate.
The Java and Python producers, and so `load`, always name it; `docs/http.md` has the steps for other callers. Status calls settle in an outage as before.
A producer that lives through a restore is refused once, asks for its batch's status, and goes on under a new generation if the restored cluster knows no other holder.

**What cannot be fixed.** Take a caller that names no incarnation, and two histories. In one, a status call is answered in an outage, the disks are lost, and the held-up attempt arrives.
In the other there is no status call, and the same request is the producer's next write. The store holds the same bytes in both, and the request is the same. So the restored cluster does the same in both:
it takes the fenced attempt, or it refuses the ordinary write of every such caller. The only other way is to give no `not_written` without the store, and the brief needs that answer in an outage.
The answer's `fence` says `replicated` in just this case. The same holds for clients of earlier releases.

**Cost.** Eight bytes in a write. If the restore lost a producer's opening and an earlier holder's is stored, the producer stops and must be opened again, and that earlier holder, if it still runs, may go on.

**Tests.** `RetriesTest.anAttemptThatNamesItsIncarnationStaysFencedThoughARestoreLosesTheFence`, whose last step is the expected failure; `HoldersTest`; `ProducerTest.aProducerGoesOnAfterARestoreUnlessThatHasLostItsBatches`.

**Since then** this is a stated limit: a fence that was called `replicated` goes with all disks, as such a row would. A status call can ask for `level: durable`, as a write can, and then gives no answer without the store.
The leader waits until 250 ms before the timeout and returns the level that it reached. The asking node turns a lower one into the error, because the router would repeat an `UNAVAILABLE` from the leader and then blame the partition.
`RetriesTest.aStatusCallThatAsksForDurableGivesNoAnswerThatLostDisksCouldUndo` tests it.

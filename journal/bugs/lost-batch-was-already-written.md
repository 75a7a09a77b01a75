# After a restore, a lost batch was called written

**Found by** two independent testers (models), on the operator's tools and on a record of requests.

**How it showed.** A restore lost a holder's fence, and its generation was given out again.

- Once the successor had written over 32 batches, the first holder's retry got `ALREADY_WRITTEN`, which an HTTP producer takes for success.
- If the same process opened the ID again with the same `holder`, a status call that had said `not_written` said `written`, with the token of other rows.

**Cause.** Generations from before a restore do not compare with later ones. A write's incarnation counted only for the next sequence, and a status call's did not count for its own holder.

**Fix.** A write that names an earlier incarnation gets `ALREADY_WRITTEN` only if the sequence was written in that one, and else `FENCED`. The comparison that follows a refused HTTP write passes the incarnation on. A status call ignores the holder of a later incarnation's batch.

**Cost.** A very old retry across a restore may need a status call.

**Test.** `HoldersTest.aHolderThatOpensItsIdAgainAfterARestoreIsToldOfNoLostBatchThatItIsWritten`.

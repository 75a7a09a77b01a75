# A lone voter's own name for the store stops commits

**Found by** an independent tester (a model), on the fix for rehearsals on copies.

**How it showed.** One voter named the store `localhost` and the rest `127.0.0.1`. With the other two voters killed, every `durable` write timed out while `/health` said `serving`. 0.3.0 holds.

**Cause.** [That fix](a-rehearsal-on-a-copy-leaked-into-the-cluster.md) takes two silent voters and one unknown name for a challenge, which only a majority can end. It stays, because the bug that it ended lost tables.

**Still open.** No fix has been tried.

**Test.** `StoreProofTest.expectedFailureOfANodeWhoseOnlyVoterHasAnotherNameForItsStore`.

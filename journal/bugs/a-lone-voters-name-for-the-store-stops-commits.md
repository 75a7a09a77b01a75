# A lone voter's own name for the store stopped commits

**Found by** an independent tester (a model), on the fix for rehearsals on copies.

**How it showed.** One voter named the store `localhost` and the rest `127.0.0.1`. With the other two voters killed, every `durable` write timed out while `/health` said `serving`. 0.3.0 holds.

**Cause.** [That fix](a-rehearsal-on-a-copy-leaked-into-the-cluster.md) took two silent voters and one unknown name for a challenge, which only a majority can end. A node learns only the names of
the majority that answered it, so an unknown one says nothing.

**Fix.** A voter that has a proof answers with every address that it knows for its store. A minority puts a node in doubt only if one of them shares none with it, which is the greeting's own rule.
The poll after a voter's restart goes by the same rule, since the others can die just then.

**Cost.** The answer holds up to one address for each voter.

**Test.** `StoreProofTest.aNodeGoesOnCommittingThoughItsOnlyVoterHasAnotherNameForTheStore`.

# `cluster remove` of a mistyped ID said "Done"

**Found by** an independent tester (a model), on the operator's tools, by reading. A developer (a model) reproduced it.

**How it showed.** The command succeeded, and the node that was meant stayed.

**Cause.** A removal must be safe to repeat, so an absent node counted as removed.

**Fix.** The controller remembers the last 32 nodes that were removed. Any other unknown ID gets `NOT_FOUND`.

**Cost.** The controller's state has a new field.

**Test.** `FailoverTest`, in the test of draining and removing.

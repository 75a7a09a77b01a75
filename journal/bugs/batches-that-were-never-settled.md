# The checker reported batches that it had not let settle

**Found by** a developer (a model), in one run of `check --tight` with 1,500 producers on busy cores.

**How it showed.** The run stalled, waiting for a read of the view, and the rule `AllSettled` then named five batches. [Later runs](../reads-on-saturated-cores.md) named 84 and 107.

**Cause.** The checker. After a stall it interrupted its producers, so every write that was in doubt at that moment stayed so. No node had refused to settle one.

**Fix.** After a stall the producers stop writing and get 90 s to settle, as at the end of any run. The rule is unchanged, and now means something in such runs too.
With that, [the same load](../runs-stalls.md) stalls in the same way and leaves no batch unsettled.

**What is left.** The stall itself: with the checker, the store and three nodes on four cores, 1,500 batches a second leave no CPU for a large read within 3 s.

**Cost.** A run that has stalled ends up to 90 s later.

**Test.** None in CI, since a stall takes 90 s. `bench/stalls herd` has 10,000 producers settle through a crash.

# A deposed leader's silence started a restore's wait again

**Found by** an independent tester (a model), on the fix for [elections during a restore](each-election-starts-a-restore-again.md).

**How it showed.** Each leader was paused for 7 s, 12 s after its election. The restore had not ended after 90 s.

**Cause.** The next leader asked for the writer's promise once, right after the election, which is just when the writer is silent.

**Fix.** Until it has the promise or has written a claim, it asks again whenever the voters that are present change.

**Cost.** Each such question waits up to 3 s for a silent voter.

**Test.** `FoundingTest.aWriterThatIsSilentAtTheElectionIsAskedAgainWhenItIsBack`.

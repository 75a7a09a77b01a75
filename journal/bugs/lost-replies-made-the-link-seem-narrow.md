# Each lost reply tripled the next upload's wait

**Found by** a developer (a model), by reading. The fix for [slow stores](nothing-drained-to-a-slow-store.md) caused it, and no release had it.

**How it showed.** In a test where the first copy of each upload gets no answer, four files of 1 MiB did not arrive in a minute. It was not run on real nodes.

**Cause.** The link's pace was taken from the whole upload, with the wait for the copy that was lost. The next upload waited three times that before it sent its own copy.

**Fix.** The pace is that of the copy that answered. On a narrow link that is the first, as before.

**Cost.** None known.

**Test.** `StorePolicyTest.lostRepliesDoNotMakeTheLinkSeemNarrow` fails without the fix.

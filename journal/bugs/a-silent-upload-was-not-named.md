# An upload that got no answer was not named

**Found by** a developer (a model), by reading. Another repeated it in a test.

**How it showed.** While the store answered everything but a seal's upload, no row of that table became durable, and `system.failures` was empty.

**Cause.** Work is named once it has failed twice. A silent upload fails only at its deadline, which is 30 s and another 10 s for each MB.

**Fix.** A seal that is not in the store 30 s after its rows were taken counts as failing, until an upload of its table arrives. The upload itself goes on.

**Cost.** On a narrow link, uploads that are merely that slow are named too. A merge's upload is still named only once it has failed.

**Test.** `RefusingStoreTest.anUploadThatGetsNoAnswerIsReportedUntilItDoes` fails without the fix.

# Views were not saved on a store that took 8 s a request

**Found by** an independent tester (a model), on the fixes to the store and the controller.

**How it showed.** "Saving view" kept timing out. Reads stayed exact.

**Cause.** A fix caused it. The look for a commit's new pieces was a third round trip, between the manifest's read and its PUT, and all three shared one deadline of 20 s.

**Fix.** Each of the three has its own 20 s. The caller still waits only 20 s, and learns of the commit when it asks again. The scene was not repeated on real nodes.

**Cost.** A commit that hangs holds up the view's next one for up to a minute.

**Test.** `ManifestsTest.thePutOfAManifestHasAllItsTimeAfterTheLookForItsPieces`.

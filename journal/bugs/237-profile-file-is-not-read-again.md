# A profile file that was renamed into place was not always read

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** New credentials had been staged before the nodes started. After the rename the nodes went on signing with the old key. A file that did
not exist at the start was never read.

**Cause.** By the tester's account, the SDK's supplier reloads only a file that existed when it was made, and only for a later modification time.

**Fix.** The files are parsed again when a request needs them and the last reading is a second old.

**Cost.** One small read a second while the store is in use.

**Tests.** `StoreCredentialsTest.withoutAProfileTheStoreIsDownUntilOneIsRenamedIntoPlaceHoweverOld`.

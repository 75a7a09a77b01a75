# An import of an empty folder never ended

**Found by** an independent tester (a model), on imports and exports.

**How it showed.** The folder held only the empty object that a console makes. COPY listed it 500 times a second for ever, past its timeout, and kept the table's turn. `restore` did the same.

**Cause.** Four loops asked for the page after the last key. That object's key is empty, which also meant "from the start". The deadline was checked only for each file.

**Fix.** `ObjectStore.pages` is the one loop. It goes by the store's continuation token, ends where the store says so, asks its caller for a deadline before each request, and fails if a token repeats.
Imports, exports, backups, the catalog and the stages use it. The sweeper of dropped stages keeps its own, since it leaps over whole folders.

**Cost.** None. A listing saves its last, empty request.

**Test.** `CopyTest.aFolderThatHoldsOnlyItsOwnKeyHasNoFile`, and `StoreClientTest.aListingGoesByTheStoresTokenPastEmptyPagesAndAFoldersOwnKey`.

# Views and indexes kept rows that an old copy of their table lacked

**Found by** a developer (a model), while fixing what old nodes do to a restored backup.

**How it showed.** On a cluster of processes that went on from an old copy of the store, a table had 3 rows, its view counted 8 and a search found 8.
Either running nodes had saved pieces into the copy, or its `derived/` was newer than its table. The manual asked for that folder to be deleted.

**Cause.** Pieces are saved only for durable rows, so a manifest from the store was trusted. The table's next epoch then passed the lost rows, and every cut seemed to include them.

**Fix.** Whoever reads a manifest from the store asks the catalog whether the record at each position of its boundary is durable, as `backup` does for an earlier backup.
If not, it replaces the manifest with an empty one. Ignoring it would not do: a cluster that goes on from one copy twice can [issue the same epochs](two-clusters-from-one-plain-copy-share-positions.md), and new rows would make the manifest look true.

**Cost.** Reading a manifest whose boundary is in an earlier epoch also reads the table's pointer and its newest state files. No format changes.

**Test.** `DerivedLifecycleTest.piecesWithRowsThatAnOldCopyOfTheTableLacksAreMadeAgain`, `ManifestsTest.aManifestWithRowsThatTheTableLacksIsReplacedThoughNoEditApplies` and `DurablePositionsTest`.

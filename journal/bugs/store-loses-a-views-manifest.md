# A view whose manifest the store had lost never saved again

**Found by** an independent tester (a model), as a lead.

**How it showed.** With the manifest deleted, or put back to an earlier copy, the stage saved nothing more, and nothing named the cause.

**Cause.** The committer took the missing object for an empty manifest, to which no node's edit applied. Nodes ignored that manifest, since they knew a later version, and sent their edits again for ever.
Had the new one ever caught up in number, nodes would have applied its edits to the old one.

**Fix.** A commit that finds an earlier version than the committer or the sender knows writes an empty manifest with a later one, and the stage backfills, as after a lost piece. The committer logs a warning.
A new manifest's version starts from the time, so it also passes the versions of nodes that have not spoken yet. There is no row in `system.failures`, since nothing stays broken.

Writing back the manifest that the committer remembers would spare the backfill, but a store that has lost one object may have lost others.

**Cost.** One backfill.

**Test.** `DerivedLifecycleTest.rebuildsWhenTheStoreLosesItsManifest`.

# Other engines could not read tables under some prefixes

**Found by** an independent tester (a model), as a lead. A developer (a model) reproduced it.

**How it showed.** With `store.prefix=a#b` Tidewater worked, and pyiceberg looked for the object `a`. It also failed for `a?b`, `/a` and `a/../b`. Spaces, `%`, `+` and `é` work.

**Cause.** Iceberg's metadata names files by URI, and readers undo no escapes. So such a name cannot be written.

**Fix.** A first start, `up` and `restore` refuse such a prefix. A cluster that already has one still starts, and can move by backup and restore.

**Cost.** Those prefixes cannot be used for new clusters.

**Test.** `BackupsTest.aPrefixThatOtherEnginesWouldMisreadIsRefused`, `IdentityTest.noClusterBeginsUnderAPrefixThatOtherEnginesWouldMisread`.

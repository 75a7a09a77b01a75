# Outside readers saw rows that retention had removed

**How it showed.** Iceberg readers of a table without a key saw 400 rows where SQL had 31, until the files were rewritten.

**Cause.** Only a key or a DELETE made the catalog hand out position deletes.

**Fix.** It also does so while some file's times begin before a floor. The first idea was to publish every table that has ever had a floor. That would send each load of a large table with retention to its committer and through all its manifests,
though its expired files mostly go within seconds. The test for such files reads only the manifests that can have those days.

**What is left.** The metadata that the pointer names has no position deletes. Making it unreadable would stop those readers for a while each day. During an upgrade, a load that needs deletes gets `UNAVAILABLE` if the committer runs the earlier release.

**Test.** `OutsideReadersTest.rowsThatRetentionHidesGetPositionDeletesUntilTheirFileIsRewritten`.

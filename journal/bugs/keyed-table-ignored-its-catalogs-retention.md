# A table with a primary key ignored its catalog's retention

**Found by** an independent tester (a model), who checked what the code assumes of Iceberg.

**How it showed.** One node had an hour's `catalog.snapshot_retention` and the others 5 s. Tables that it had handed out lost their manifests within 20 s, if they had a primary key.

**Cause.** The committer took the lease for such a table, and swept its position deletes, by its own setting.

**Fix.** The node that hands a publication out also leases its version, and the sweeper waits for all leases on earlier versions. Sending the setting to the committer would have changed a message, and a new committer would have forgotten it.

**Cost.** One more GET for each load, and position deletes stay up to a quarter longer.

**Test.** `PublishedStoreTest.aLoadedTableStaysForTheRetentionOfTheNodeThatHandedItOut`.

# Manifests had no checksum

**Found by** reading: an independent tester (a model), on the lake, left it as a lead.

**How it showed.** It was not seen on running nodes. A changed bound in a manifest would have made queries skip a file in silence.

**Cause.** Avro's deflate blocks carry no checksum, unlike every other stored file.

**Fix.** The root lists each manifest's CRC32C, and a manifest that differs is named as damaged. Those of earlier releases have none until they are
written again. Outside readers do not check it.

**Cost.** A new field in the root.

**Tests.** `CommitPlanTest.aManifestThatTheStoreHasChangedIsNotBelieved`.

# Lookups waited for the store to read a new version's manifest

**Found by** a developer (a model), in `bench/stalls slow-store --store late`.

**How it showed.** Twice in 500 s, just as a commit ended, lookups of recent rows took 10 s. Three got `TIMEOUT`, which has no hint, and two could not read a manifest. They ran on the committer, which had just written it.

**Cause.** A node that reads the pointer took that version at once, and fetched its manifests afterwards. On the committer, any such read between the pointer's PUT and the last look won, and the commit's own manifests were then ignored.
On a late store that gap is seconds long. Other nodes heard of the version without its files too.

**Fix.** A version from the pointer replaces a known one only once up to six of its new small manifests have been read. Queries use the known one meanwhile.

**What failed or was guessed wrong.** A missed poll of the committer was suspected first, but the node was the committer.

**Cost.** One more round trip for whoever reads a new version from the pointer.

**Test.** `SlowStoreTest.aVersionFromThePointerReplacesTheKnownOneOnlyWithItsManifests`.

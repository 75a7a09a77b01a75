# A file that one disk had damaged was uploaded and committed

**Found by** an independent tester (a model), on the lake.

**How it showed.** With the store down, a sealed file waited in `cache/scratch/`, and one bit of it was flipped. When the store returned,
the file was committed and its rows were called durable. Once the log had moved on, no node could read them. A damaged merge replaced
files that had been whole.

**Cause.** `putFile` took a path, and sent whatever the disk gave, at whatever size it had. The checksums inside the file found the damage
only when the other copies were gone.

**Fix.** The writer keeps a CRC32C of all that it writes, and `putFile` takes that with the size (`CheckedFile`). One pass checks the whole
file and notes a checksum for each part. Each attempt then checks its part again as it sends it, and withholds the last bytes if they
differ, so the store never gets a whole body. The seal is made again from the log, and the merge from its inputs. A piece of a view or
index is marked as damaged, and so built again. `restore` passes the backup's own checksums.

A check before the upload alone would not do: one call waits out up to 30 s of outage, and reads the file anew for each attempt.
The SDK reports a body that throws as a fault of the network, so the attempt has to remember that it was the file.

The cache still takes its own checksums from the disk after the upload. Damage in that moment harms only the cached copy, and the
file's own checksums find it.

**Cost.** One more read of each uploaded file, from the page cache. No format changed.

**Tests.** `StoreClientTest.aFileThatChangesOnTheDiskIsNeverStored` changes the file while its upload waits, for one PUT and for parts.
`FailingDiskTest.aSealOrMergeThatTheDiskDamagesIsMadeAgain` shows that the lake recovers, and `SavedPiecesTest` covers pieces. The first fails
with the checks taken out.

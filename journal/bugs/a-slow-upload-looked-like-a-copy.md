# A slow upload was reported as a file that the store lacks

**Found by** an independent tester (a model), in six surges.

**How it showed.** A committer warned that the store "lacks" a sealed file, "which may have been uploaded to a copy of it". There was no copy.

**Cause.** Nothing had removed the file. A small seal is announced as its upload starts, and a commit waits 400 ms for it. The commit then looks for the file, misses it, and goes on without that seal, which a later one takes.
Holding an upload gave the same line. The tester's logs were not compared with it. No row can be lost so: the log keeps rows until they are committed, and a file is deleted only after a commit has condemned it.

**Fix.** No warning for a file that its sealer has not yet confirmed.

**Cost.** None.

**Test.** `SlowStoreTest.anUploadThatACommitOvertakesIsNoSignOfACopyOfTheStore`.

**Also looked at.** A first HTTP write can get `"duplicate": true`, when its leader changes and the node that passes it on sends it again. That node cannot tell its own first attempt from an earlier one of the client's.
The batch is in the table once, and `docs/http.md` now says so. This was read, and not reproduced.

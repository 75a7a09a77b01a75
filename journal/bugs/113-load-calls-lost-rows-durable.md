# `load --level durable` called lost rows durable

**Found by** an independent tester (a model), on the clients.

**How it showed.** The cluster was restored between two files of one `load`. It printed "All rows are durable." and exited 0 without the first file's rows.

**Cause.** It threw its own tokens away and waited for a fresh cut, so as to cover an interrupted earlier run too. A fresh cut cannot be lost.

**Fix.** It waits for each file's own token. If an earlier run wrote the whole file, a status call for the last batch gives one. A loss is now `POSITION_LOST`, and running `load` again mends it.
It also no longer needs the right to read, which the query for the cut did.

**Cost.** One status call for a file that is already loaded.

**Test.** `LoadTest.rowsThatARestoreHasLostAreNotCalledDurable`.

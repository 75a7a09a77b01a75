# A failed export doubled its rows, or left `_SUCCESS` without files

**Found by** an independent tester (a model), on imports and exports. The review of the design found the cause too.

**How it showed.** An export timed out while an upload was on its way, and freed its folder. It ran again, the first upload landed, and `_SUCCESS` stood beside 2,000 rows for 1,000.
In another case the store applied the PUT of `_SUCCESS` and its reply was lost. The export then deleted its files, and left `_SUCCESS`.

**Cause.** An export had two marks and no commit point, and it cleaned up after requests whose outcome it did not know.

**Fix.** `ExportFolder.fill` holds the whole protocol. `_SUCCESS` is the commit, and no file is deleted once it has been sent. If its PUT fails, the export reads it back, and else answers with the outcome `unknown`.
An export that fails after any upload has begun stays marked. An upload that was answered counts too, since an earlier attempt at it may still be on its way.
A second mark, with the export's ID in its name, survives an earlier export's late DELETE of `_UNFINISHED`.

We considered listing the files in `_SUCCESS`, which would also protect a user who empties a marked folder by hand and uses it again. Some readers skip that file only because it is empty, so the error says to use another folder instead.

**Cost.** One more PUT for each export. A large export that fails late leaves a marked folder, where it left an empty one. `_UNFINISHED` stands beside `_SUCCESS` for a moment.

**Test.** `ExportFolderTest`. It uses the new method, so it was not run on the old code. The tester's two cases were.

# Incremental Iceberg readers get an error

**Problem.** Each snapshot was listed without a parent, which to Iceberg means a table's first commit. An independent tester (a model) made three commits, and an incremental append scan from the start gave one row and no error.
Spark's `readStream` gave one row of five.

**Options.** We read Iceberg's `BaseIncrementalScan`, `SnapshotUtil` and Spark's stream planner. Only the last option was run.

| Option | Result |
|---|---|
| List the real history | Small files are merged and deleted within minutes, so it would have to keep all of them. A commit that both adds rows and merges is an `overwrite`, which append scans skip without a word |
| Name a parent that is not listed | Our first guess. The walk over ancestors stops silently there, as after an expiry, so nothing changes |
| Call each snapshot an `overwrite` | Spark's streams fail, but append scans give no rows and no error. Publications already did that |
| Mark all files as added by the current snapshot | A scan from the start would get all rows. But every manifest must be written again, earlier releases read a file's version from that field, and append scans ignore position deletes, so they would give dead rows |
| Leave out the summary | Format 2 requires it, so strict readers may refuse the whole table |
| **List a parent that is an `append`, and whose manifest list does not exist** | Chosen. Append scans, changelog scans and the start of a stream all open that file |

The parent's ID is the version plus 2^48. With the version before it, a reader that had consumed that one would go on, and miss the rows of an `overwrite`. Its time is 1 ms before its child's, so a search by time does not stop at the child.
Its own parent is not listed, so that search fails instead of taking it for the first commit.

**Making the error say why.** That took three tries.

| The parent's manifest list | Result |
|---|---|
| A missing object with a telling name | pyiceberg quotes it. The tester's script took a missing file for a fault of its rig, and gave no verdict |
| The same, behind a made-up `overwrite` (`462000a4`) | The script passed, because it looks at the operations first, as we believed Spark does. A second tester (a model) ran Spark 4.0: it opens the file first, and shows a bare 404. So this helped only the script, and was taken out |
| **A sentence that is no location** | Chosen. A reader fails before it makes a request, and quotes the sentence. The script passes as it was written |

**Cost.** `snapshots` lists twice as many. The metadata tables that open every snapshot, such as `all_files`, now fail. Plain scans and the tag `stable` open only their own snapshot.

A stored publication is used again only if its metadata is what this build would write, which costs one more GET. The file that the pointer names changes with the table's next commit.

**Not run.** Flink.

**Tests.** `OutsideReadersTest.anIncrementalReadFailsSinceItCannotGetAllRows`, and the same checks on a publication.

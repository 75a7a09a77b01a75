# A backup is one version of each table

**Problem.** A plain copy of a live bucket can hold a pointer whose files were replaced before the copy reached them. Started on such a copy, the
controller defined every table before it served any, and retried for ever on the one whose root was missing. It reported that the catalog was not reached in time.

The options were reasoned about, not measured.

| Question | Chosen | Instead of |
|---|---|---|
| Who copies | The command, through the store alone | A node. A backup is most wanted when the cluster is unwell |
| What keeps the files | The loan that outside readers get. If a file goes all the same, another pass takes a newer version and fetches only what is new | Stopping collection, which a killed backup would leave stopped |
| Views and indexes | Left out, and built again | Copying pieces, which have no loans and must not be ahead of their table's version |
| Definitions | Read before and after the versions are chosen, until both reads agree | One read: a version could have a column that its definition lacks |
| Another bucket or prefix | Iceberg's manifests are written again | Copying them. Tidewater would not notice, since it reads keys, but other engines would read the old bucket |
| The cluster's ID | A new one | The old one, under which surviving nodes, whose logs are ahead of the backup, could join |

**A missing file.** A root is deleted only after its pointer has moved, so a root that is absent while the pointer stays is missing for good, and is
named. The controller then goes on without entering the definition in that table. That is safe because a committer enters its definition before
anything else. It also lets the table be dropped, which is itself a change of definition.

## In the store

A folder is bounded by one disk and one machine's link. The aim was to have the nodes copy to an address instead. These were reasoned about, and only the last was built:

| Who copies | For | Against |
|---|---|---|
| The nodes, as jobs | They can verify every byte | A restore has no nodes, since its cluster does not exist yet. A backup would take links and disks from streams, and fail when the cluster is unwell |
| The command, through its memory | Verifies, and needs no cluster | One machine's link again |
| **The store, by CopyObject** | No row passes through any process, and one code path serves both directions | Data files are checked only by size. Both buckets must be at one endpoint |

The folder's file lock has no equal in a store, and a lock that expires would rest on clocks. So a later run takes the backup's head over, and the earlier one fails at its conditional PUT.
The first draft deleted unused objects after its commit by a fresh listing, which could take the files of a run that had begun since. It now deletes only what it listed before the commit.

It was run on the stand-in and on MinIO, with small tables. Its speed is the store's, and was not measured.

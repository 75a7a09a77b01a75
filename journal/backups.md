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

**Not done.** A backup goes to a folder, so its size is bounded by one disk and one machine's link.

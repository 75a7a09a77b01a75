# A restore revived revoked keys

A backup holds the keys of its moment. A key that was revoked afterwards, perhaps because it had leaked, worked again in the restored cluster, and nothing said so.

| Option | Result |
|---|---|
| Leave keys out of a restore | Every client needs a new key in the middle of a disaster |
| Read later revocations from the old store | It is usually gone, which is why one restores |
| A flag on `restore` that switches them on | The operator would decide before seeing the list |
| Restore them switched off | Chosen. `key list` shows them, and `key confirm` switches them on |

The operator is not locked out, because the admin key is in the nodes' settings. A client with such a key gets an error that names the command, but only after it has proved the key.

A restore renames each credential to `restored/NAME`. That needs no new format, and an earlier build ignores such a name, so the key is off there too.

At first, confirming added the plain name and removed the other, without a condition. So a confirmation that had read the key before another admin revoked it switched the key on again.

| Option | Result |
|---|---|
| A conditional rename at the controller | A new message, so it needs level 7. A cluster that is restored from a release's backup is below that |
| Add the name, and take it back if the restored entry has gone | The key works in between, or for good after a crash. Two confirmations would delete the key |
| Keep the restored entry, and require both | A key that an earlier build revokes would be listed as unconfirmed again |
| Revoking leaves `revoked/key/ID`, which switches the key off whatever else is there | Chosen. It works at every level |

Only keys that came from a backup get that mark, so there are few. `confirmed/key/ID` remembers which those are. Marks and removals are exempt from the limit on credentials, and a restore drops the marks.
A confirmation that finds the mark removes what it added and fails. Until then a node of an earlier build accepts the key, and a revocation that such a node serves leaves no mark. `KeyEntriesTest` puts each call between the other's edits.

A restore from the cluster's own store, after the loss of every disk, keeps its keys on: a revocation reaches that record before it returns.

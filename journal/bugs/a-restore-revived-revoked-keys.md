# A restore revived revoked keys

A backup holds the keys of its moment. A key that was revoked afterwards, perhaps because it had leaked, worked again in the restored cluster, and nothing said so.

| Option | Result |
|---|---|
| Leave keys out of a restore | Every client needs a new key in the middle of a disaster |
| Read later revocations from the old store | It is usually gone, which is why one restores |
| A flag on `restore` that switches them on | The operator would decide before seeing the list |
| Restore them switched off | Chosen. `key list` shows them, and `key confirm` switches them on |

The operator is not locked out, because the admin key is in the nodes' settings. A client with such a key gets an error that names the command, but only after it has proved the key.

A restore renames each credential to `restored/NAME`. That needs no new format, and an earlier build ignores such a name, so the key is off there too. Confirming takes two edits: it adds the plain name and then removes the other.
So if one admin confirms a key while another revokes it, the key can end up on, and `key list` then shows it.

A restore from the cluster's own store, after the loss of every disk, keeps its keys on: a revocation reaches that record before it returns.

# Unsafe defaults

Independent testers (models) found these.

| Problem | Fix | Test |
|---|---|---|
| Folders took the umask, so other users of a machine could read rows | Each start closes the folder, and the places in it, since those can be links to other disks. The launcher sets the umask too, but that alone would leave existing folders open. A sticky folder such as `/tmp` is left alone, and a mode that cannot be changed gives a warning, so that a volume which belongs to root still works | `NodeFolderTest`, `test_other_users_can_enter_no_folder_with_rows` |
| `store.url=http://` sent rows in the clear, though a node's own ports need TLS | Beyond loopback it needs `tls.allow_plaintext`, and so does `store.sts_url`. Names other than `localhost` are not looked up, since they can lead elsewhere later | `StoreSettingsTest` |
| `backup s3://bucket/copy` said "Backed up", and wrote a local folder `s3:` | One converter refuses an address in every argument that is a path, and in `node.dir`. `./s3:/bucket/copy` still reaches such a folder. The first rule missed `s3:bucket` and `host:folder`. Now a first name with a colon is an address, unless the colon is in a time of day or before a space | `AddressesTest` |
| After the console's Sign out, undo and redo in the key box brought the key back | Setting a field's value leaves Chromium's undo history, so the field is replaced by a new one. So are the SQL and token fields | `test_undo_brings_back_nothing_after_a_sign_out` |

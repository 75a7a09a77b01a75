# Undoing a swap of tables drops their plain views

**Found by** an independent tester (a model), on the fix that moves a plain view to the table that it reads. That fix caused it.

**How it showed.** Rename `a` to `a_old`, create `a`, drop `a`, and rename `a_old` back. The views of `a` are gone, where `5a5a387d` kept them.

**Cause.** The views move to the new `a`, and go with it. If the old table was dropped between the two renames, they went with that one.

| Option | Verdict |
|---|---|
| Leave the views behind with the former table | Breaks the promise that a view is dropped with the table that it reads |
| Park them with any other table | Rights on that table would show them |
| Refuse each such drop | Renaming a table and later dropping it is plain use |
| Bring them back at any `CREATE TABLE` too | A script that makes a table and its views afresh would find the names taken |
| **Bring them back at the rename, from the table that is kept for UNDROP** | Chosen |

**Fix.** A rename takes the views that read the new name from a dropped table, if that had given the name up, or had got them from the renamed table. A purge keeps nothing, so it is refused while the table holds views of its former name, unless it says `CASCADE`.

**Cost.** At feature level 6 a view notes the table that it left. A purge after a rename can need `CASCADE`. Purging the new table to undo a swap still removes the views, which read it then.

**Test.** `PlainViewHomesTest`.

# Dropping a renamed table took the plain views of its successor

**Found by** an independent tester (a model), in plain use. It gave a table a primary key by copying it and swapping the names.

**How it showed.** A plain view read the new table. `DROP TABLE readings_old PURGE` removed it for good, with the views on it, and `DROP TABLE readings RESTRICT` passed.

**Cause.** A plain view is stored in the definition of the table that it first named. A rename took it along, while its text went by name.
`CREATE TABLE`, `CREATE VIEW` and `UNDROP` can give a name a new meaning too. Rights on the view also went by the wrong table.

| Option | Verdict |
|---|---|
| Let views follow a rename, as PostgreSQL's do | It rewrites users' text or changes a format, and the swap of names would stop working |
| Refuse such a rename | Breaks the documented swap |
| Rename and move in one edit | The controller's edit takes two tables, and views can come from many |
| **Move views after each definition statement, and before each DROP TABLE** | Chosen. It uses the edit that `CREATE OR REPLACE VIEW` has. The step before a drop also mends what an earlier release, or a node that died between the edits, has left |

**Cost.** One more edit for each view that moves. A table cannot be dropped while a view of its has no room in its new table's definition.

**Test.** `PlainViewHomesTest`.

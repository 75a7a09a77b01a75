# Speaking PostgreSQL without pretending to be it

The protocol is easy. The hard part is what its clients assume: that writes can be rolled back, that `pg_catalog` exists,
and that a statement's types stay put. Unless a figure is given, an option below was only reasoned about.

## Transaction blocks

psycopg, and JDBC whenever it streams a result, send `BEGIN` unasked. So refusing blocks would refuse most reads.

| For a write in a block | Why not, or why |
|---|---|
| Write at once, and let `ROLLBACK` succeed | The rows stay. It is a lie |
| Write at once, and fail `ROLLBACK` | Drivers roll back in clean-up code that swallows errors, and others have seen the rows by then |
| Refuse with 25006, and say "autocommit" | Built first. It is honest, but psycopg's first example then fails, and an `executemany` pays a round of replication for each row |
| **Hold the rows until `COMMIT`** | Chosen. Atomic only for one table and 32 MiB, and the block cannot read its own rows |

We had rejected holding because it "would work in a trial and fail later". That is true only of the size. A second table, or a
read of the written one, fails the first time, and in every case before anything is written. Appends cannot conflict, so reading
at one cut and writing at the end is snapshot isolation. It is not serializable, since two blocks can each miss the other's
rows, so a block that asks for that level may read or write but not both.

For reads, pinning each table when it is first named is cheapest, but a block could then see a later write to one table
without an earlier write to another. So the first read chooses a cut of every readable table. That costs a round of
messages for each table, which will show on a cluster with hundreds; with one table, a lookup in a block took 12.6 ms at
best against 12.9 ms outside.

A name must keep its meaning in a block. The first check compared the names in the statement's text with the catalog, and the planner then looked them
up again, so a rename could come in between. A name that was new in the block was not pinned at all. Now the planner shows each name that it resolves
to the block, through the caller's `Access`.

PostgreSQL also undoes the earlier statements of a message, or of a pipeline, when a later one fails. Refusing several
writes in a message would break every script and batch, so the error says how many took effect.

## Reading one's own writes

The obvious plan keeps the last token of each partition and passes them all as `after`. That has two faults: a later epoch's
position would hide the loss of an earlier one, and one dropped table would fail every later query. A fresh cut already
holds all that is replicated, so the connection keeps only *accepted* positions, by partition and epoch, waits for them
before a read that names their table, and forgets them.

## The catalog

| Option | Verdict |
|---|---|
| Recognize each tool's query and answer it in Java | Breaks with each release of each tool, and `WHERE` must be imitated |
| Create views and macros in DuckDB, and run such queries there directly | A second door past the list of allowed functions and the check of rights |
| **Rewrite the query over `system.tables` and `system.columns`** | Chosen. Relations become `WITH` clauses and functions are expanded in place, from two SQL files |

psql's `\d` worked at the first attempt. Two things needed more than names: DuckDB's `~` matches the whole text where
PostgreSQL's matches anywhere, which would have listed the wrong schemas without any error, and Grafana puts scalar functions
in `FROM`.

## Wrong answers that real drivers found

- pgJDBC rounds a decimal to the scale in the last description that it saw. With `SELECT ?` prepared, 0.07 came back as 0.1
  from the sixth run on. A statement with a decimal parameter now reports no scale.
- Drivers that inline values write `'…'::numeric`, which DuckDB takes as DECIMAL(18,3). It is now respelled.

Three more were foreseen and have tests. Of `'\x0102'::bytea` DuckDB decodes only one byte, so that is respelled too.
A parameter acts as its literal would, so a BIGINT of small value would be an INTEGER
and could overflow; declared types are now casts, and pruning sees through them. And JDBC adds its zone to every timestamp,
counting on the server to drop it, where Tidewater would convert.

## Threads and parsers

Each connection has a blocking socket and a platform thread. Statements need a platform thread anyway, so an event loop
would add two hand-overs to each message, and back pressure would need code. The price is a limit of hundreds of connections.
Cancelling by interrupt was rejected, since an interrupt closes any file channel that the thread is using; the SQL service
takes a future instead.

COPY's CSV is read by the same small state machine as its text format, not by the CSV library that HTTP uses: data arrives
in pushed pieces, a quote may open in the middle of a field, and NULL is decided before quotes are removed.

## Figures

Three nodes and psycopg on one 32-core machine whose load average was 120 to 160 from other work, so these compare with
one another and with nothing else. Rows have five columns.

| | Median | Best |
|---|---|---|
| Connect | 4.3 ms | 2.2 ms |
| `SHOW` (the protocol alone) | 0.28 ms | 0.09 ms |
| `SELECT 1` | 3.9 ms | 0.9 ms |
| INSERT, or COPY, of one row, replicated | 10 ms | 4 to 5 ms |
| COPY of 500,000 rows of CSV, 24 MB | 0.77 s | 0.49 s |
| The same rows over HTTP | 0.79 s | 0.65 s |
| 1,000,000 rows out as text; binary; COPY | 1.5; 1.2; 1.3 s | 1.4; 1.0; 1.3 s |
| The same rows as CSV over HTTP | 2.3 s | 1.9 s |
| psql's `\d TABLE`, with its start | 255 ms | 173 ms |

## Stock tools

**A definition in a block.** pandas' `to_sql` looks in the catalog, creates its table and fills it, all in one block; to replace a table it drops it first.

| Option | Verdict |
|---|---|
| Hold the definition until COMMIT | The block's INSERTs would need a table that only this connection knows |
| Run it, and drop the table at a rollback | Others see the table at once, so their acknowledged rows could go with it. Nothing undoes a dropped column |
| **Run it, warn, and let a rollback fail** | Chosen, but only before the block reads or writes a table. Every later error of the block also says what stays |

**Binary COPY.** Its data names no types, so a `float8` sent for a BIGINT is taken for one, as in PostgreSQL. psycopg fails on the rows of an empty binary result. That looked like our fault, but it fails
on the same 21 bytes from PostgreSQL 18.

**`tidewater.at = 'durable'`** is resolved for each statement into the watermarks of the tables that it names, and then takes the path of any other cut. A block keeps each table's first.

**ADBC** compares `typreceive` with 0 and reads it as a name, which only a `regproc` can do, so the rewriter turns that 0 into `'-'`. Its real driver then read, created, appended and listed tables.
Metabase and DBeaver were not run; queries of the shapes that they send were.

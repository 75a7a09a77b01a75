# What unpacks batches, and what counts it

The log, pins and admission count packed bytes. A packed batch is up to eight times smaller than its values, and a column that it leaves out costs nothing.
A mirror's blocks have no such limit. So packed bytes bound nothing that is made of them. The rule is to reserve what will be made before making it, or to make it in steps of a fixed size.

| Reader | Makes | Bounded by |
|---|---|---|
| Scans in Java (`RowFilter`) | Decoded columns | Steps of 1 MiB by `HotRowChunker`, which counts decoded bytes, within the task's memory |
| Scans in the engine (`InputFeed`) | Chunks for DuckDB | A batch's widened size, for each chunk |
| Copies of tiny batches (`RecentColumns`) | Columns | `RECENT_COLUMNS`. Batches of under 32 rows are never packed |
| Lookups by key or sought column (`HotKeys`) | Hash tables, and ranges | `HOT_KEYS`, reserved for each table. 1 MiB of text keys at a time, and 65,536 ranges |
| Views and their tails (`HotStep`, `SortedRollup`) | Partial rows | Steps by decoded bytes. A rollup reserves by its rows, or is left to DuckDB |
| Search indexes (`IndexKind`) | Words | Steps by decoded bytes. A larger row reserves from the pool |
| Resolvers | Keys | `RESOLVERS`. They were only tried, and their code was not read |
| A mirror's pulls (`EntryExtractor`) | Entries | Steps of 256 KiB, and 4 MiB for each answer |
| A mirror's lookups (`KeyRows`) | One key's rows | Their unpacked size: 8 MiB for a read, 16 MiB for a round, and `MIRRORED_ROWS` |
| A mirror's sweeps and packing (`RowsByKey`) | One block's rows | About an eighth of that key's array |
| Copies, handovers and second owners (`PartReader`) | Entries | 1 MiB a step, and a loan for the packed rest of a part |
| Seals (`RecordWriter`, `SortingWriter`) | Records and encoded chunks | A reservation for each tile or slice |
| A large seal's open files (`OutputFiles`) | Footers | A quarter of a step. Files end early |
| Small seals, and copies of a backlog | One footer | Their limits on rows, cells and bytes, which allow about ten row groups of the widest table, by a sum |
| A seal's files | Bytes on the disk | Halving, by batches and then by rows (`SealParts`) |
| A replay (the log's `KeyIndex`) | Hash tables | The scratch file, or 16 MiB of heap |
| Readers of files, and merges | Parsed footers | See [the footers' budgets](footer-budgets.md) |

## What was tried

Three nodes shared four cores of a busy machine, mostly with a second cluster. Nodes had 384 MiB unless a row says otherwise. Each is one run unless it says otherwise, and no answer was wrong.

| Input | Result |
|---|---|
| 260,000 and 780,000 rows of 1,000 columns in a backlog | Drained in 45 and 73 s, into 222 and 919 files. Merges went through. Six sums at once over the larger timed out at 60 s until the merges had ended |
| 25 million narrow rows with constant columns, keys of 6 MiB, and 60,000 constant rows of 1,000 columns. Up to 66 callers used keys, sought columns, top rows and a view | A node ended in one of two runs. With only the wide table and 18 callers, two did. Their heaps were full of parsed footers. Once those were counted, both runs held |
| 10 million packed rows with a primary key, a view of 250,000 groups, a join and a DELETE of 5 million rows, with up to 28 callers | Answers or refusals |
| A mirror with one key of 2.4 million constant rows, and 24 callers | Both other nodes copied it |
| Four mirrors with one key of up to 450,000 rows or 200 columns, and 84 callers | Answers or refusals |
| `IN` with 1,000 keys over a backlog of 500 million rows, on nodes of 1 GiB | Refused at a timeout of 40 s. With 200 s, it was right after 51 s |

Not tried: search indexes, a wide backlog of ten times the size (the disk was too small), a handover, and a replay on a full disk with real nodes.

## Known gaps

- A mirror's lookup counts a row at its own width, but decodes each value to nine bytes. For booleans that is eight times as much. The run above with 40 such columns held.
- A seal that waits for its next reservation holds its footers uncounted, up to a quarter of a step for each encoder.
- On the smallest node, `SELECT *` with `ORDER BY` over 1,000 columns was always refused.

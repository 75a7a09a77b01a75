# One batch layout from the client to the scan

## Problem

The main job sends about 46,000 batches a second, and most have 8 to 125 rows. A batch of 8 meter readings holds under
300 bytes of values, so whatever a format spends on each batch weighs as much as the rows. Every conversion on the way
(client to log, log to scan, node to coordinator) would also be paid for each row, on three replicas.

## Options

None of the alternatives was built; this was decided by counting bytes and copies.

| Option | Cost for each batch of 7 columns | Why not |
|---|---|---|
| Arrow IPC record batches | A FlatBuffers header with 16 bytes for each field node and each buffer, about 400 bytes, and a parse on each read | The header outweighs a small batch. Columns go by position, so a schema must travel or be looked up with each batch |
| Rows, encoded one by one | Almost none | Each scan and each seal would transpose them, and a key filter would touch every byte |
| Columns with a 12-byte directory entry each (chosen) | 96 bytes | |

## Choice

`ColumnBatch` is a flat run of bytes with no pointers, so the same bytes are checked once by the leader, written to the
log, sent to followers, and read in place from the mapped log. Its values have the layout of DuckDB's and Arrow's
fixed-width vectors, so a scan is a copy. Each column carries its field ID and type, so a batch stays readable after any
`ALTER TABLE` without a schema lookup, and an older producer keeps working.

Query results and partial aggregates travel in the same layout. Types that a table cannot hold ride in one that it can
(`ResultColumn`), which saved a second codec in the client, in HTTP and between nodes.

A write leaves out columns that hold only nulls. That came from thinking through a retry over HTTP across
`ALTER TABLE ADD COLUMN`: the node would encode the same JSON with one more column, the checksum would differ, and an
honest retry would get `SEQUENCE_REUSED`. That was not enough: see [retries and levels](retries-and-levels.md).

## What went wrong

- Arrow's `validateFull` was meant to guard Arrow input. It refused a valid `DECIMAL(38,5)` that Arrow itself had written,
  so only variable-width columns get the full check, where a wrong offset would become an allocation.
- The CSV library accepted an unclosed quote by default and put the rest of the body into one field, so rows vanished
  without an error. A test caught it, and the option that refuses this needed a newer version.

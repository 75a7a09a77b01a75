# Writing Parquet ourselves

**Problem.** Every row is sealed once and merged at least once, at up to 4M rows/s, and 100 queries a second look up one key in 10
to 20 files. The plan was to let DuckDB do both. But a row group is the least that it reads: with 32,768 rows in each, a lookup
cost about 2 ms a file, which at that rate is 2 to 4 cores out of a budget of 8.

**Measured.** One thread; 2M rows a file; best of several runs. The machine was shared, at a load of 20 to 150 on 32 cores, and
repeats differed by up to half. The first three columns come from one run, and the last two from another.

| Rows | Ours, sorted | DuckDB `COPY`, sorted | DuckDB, unsorted | Lookup in 8 files: ours | DuckDB, in its own sorted files |
|---|---|---|---|---|---|
| Sensors: 12 columns, 125 a batch | 5.7M rows/s, 23.8 B | 2.8M, 23.2 B | 3.5M, 21.1 B | 0.36 ms | 21 ms |
| Meters: 7 columns, 5,000 a batch | 5.8M, 13.7 B | 2.3M, 12.6 B | 3.9M, 13.8 B | 0.32 ms | 14 ms |
| Meters, 10 a batch | 5.0M, 13.8 B | 2.6M, 13.0 B | 5.0M, 14.3 B | 0.32 ms (first run) | not run |

Merging ran at 6.7 to 10.8M rows/s. DuckDB aggregates our files as fast as its own: 53 and 58M rows/s against 47 and 52M.

**Options.**

| Option | Verdict |
|---|---|
| DuckDB for everything | Above: half the speed when sorting, and lookups 40 to 60 times dearer |
| parquet-java, which has page indexes | Not run here. An earlier trial wrote 2.5M rows/s unsorted, and it brings Hadoop |
| Smaller row groups for DuckDB | Only reasoned about: footers grow, and DuckDB parses each one for each query |
| **Our own pages, with the library's Thrift structures and zstd** | Chosen. Files are 3 to 9% larger |

The price is code that must be right. So it reads only what it writes, which is three encodings. DuckDB's reader judges the writer
in `TableFilesTest`, on every type with extremes and runs of nulls, and pyiceberg does in `python/tests/test_iceberg.py`.

**Merging without a merge.** A k-way merge needs a decoded page of every column of every input, and a comparison for each row.
Instead, pages are ordered by their least key and taken 2M rows at a time through the same radix sort as a seal. Each page lands in
exactly one slice, so no row can be lost to a mistake about order. Neighbouring row groups overlap a little.

**Wrong guesses.**
- We expected 15M rows/s. A quarter of the time is the random gather of each column by the sorted order. Transparent huge pages
  took off about 15% of a seal.
- Ten-row batches sealed at 313 ns a row against 138 for large ones, because each column's pass missed the cache on every batch.
  Joining them first gave 187.
- Our first comparison had DuckDB scanning its own files at 1,000M rows/s. Those files lacked field IDs, so it was reading nulls.
- "Rewrite under the newest schema" would have changed old answers: a cut from before a DROP COLUMN still reads that column. Files
  now keep it.

## Making it cache-friendly

Sealing and merging were 12% of the burst's CPU, and the gather a quarter of that. These are nanoseconds for each row on one thread of
a virtual machine, best of five, for files of 1.2M rows and merges of six. Only the first two lines ran side by side, and the same
code varied by a third from one sitting to the next.

| | Sensors: seal | Merge | Meters: seal | Merge into 15 days |
|---|---|---|---|---|
| Gather from the whole column | 137 | 121 | 88 | 156 |
| **Send values to their block of the sorted order first** | 132 | 124 | 81 | 107 |
| **Also gather and encode a page at a time** | 172 | 145 | 88 | 119 |

So the one clear gain is in splitting by day, where each day's gather had crossed the whole column. We had expected to halve the
time everywhere. But the extra pass costs about what the gather saves, and what is left is ten passes of 1 to 2 ns for each value.

- The profile blamed the dictionary for a fifth of the time. A stronger hash changed nothing, and once the code was rearranged the
  dictionary had 8%. Encoding by page stayed because it needs 4 MiB less for each writer, not for speed.
- Reading each block ahead in order before gathering from it, and blocks of 16,000 rows in place of 40,000, showed no gain.
- Keeping zstd's context between lookups took a lookup in six sensor files from 255 to 170 µs.

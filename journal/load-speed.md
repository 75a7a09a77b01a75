# `load` keeps Parquet typed, and reads most files once

**Problem.** `load` took 107,000 rows a second from Parquet, where Arrow over HTTP took over 4 million. DuckDB spelled each value, JDBC fetched each text by itself, and patterns judged it.
Each file was read three times: to survey it, to rehearse its batches and to send them. Files went one after another.

**The floor.** A file must be checked to its end before its first row is sent, so reading and sending cannot overlap within one file, as they do for Arrow. The JVM and the unpacking of DuckDB add about 1.5 s.

| Change | Why so |
|---|---|
| Parquet comes as vectors, through the engine's own C bindings | JDBC's vectors are read value by value. A column still goes through text if its type needs a judgement of spelling, or if a float could round its decimals |
| Each chunk is converted during the survey, as if it were the whole file | If all chunks and the whole file agree on types and conventions, that was the rehearsal. Otherwise the file is read again |
| Checked batches stay in memory, up to a budget | A spool on disk was not built: it would need as much room as the unpacked file |
| Patterns see one field of each shape (`Shapes`) | Wrong at first: I also skipped the note that a date is ambiguous, and `01/02/2007` after `01/01/2007` loaded unasked. An old test caught it |
| Four files at once | A file is sent only after all before it have passed, so a wrong one still stops the rest |

## Measured

Whole commands, against three nodes on the same eight cores of a busy machine (load average 14 to 60 on 32 cores). Each figure is one run, in seconds, and all runs are listed. Every table had the same hash as Arrow's.
Arrow is pyarrow, already started, reading the Parquet file and posting 50,000 rows at a time from three threads.

| Rows | Arrow | Parquet before | Parquet after | CSV before | CSV after |
|---|---|---|---|---|---|
| 10 million skewed readings, 6 columns | 2.2, 2.5, 1.3 | 93.7 | 4.2, 4.4, 4.7, 4.3 | 29.1 | 9.6, 12.1 |
| 4 million order lines, 16 columns | 3.5, 3.7 | | 5.9, 7.9 | | 10.5, 13.8 |
| 1 million readings | 1.0 | 14.6 | 3.3 on the first start, 1.8 | 5.0 | |

The aim was twice Arrow's time for Parquet and four times for CSV. The order lines are about there, and the readings miss it: 1.9 to 3.3 times, and 4.4 to 9.
The loader's CPU time for the readings fell from 126 s to 10 for Parquet, and from 95 s to 44 for CSV. The changes were measured together, and several files at once not at all.
Sets of words in place of the patterns for totals, with a short cut for whole numbers, took the order lines from 47.5 s of CPU under a profiler to 41.5 without.

## What was not done

| Option | Verdict |
|---|---|
| DuckDB reads CSV too | Reasoned only. It gives neither line numbers nor which fields were quoted, and the checks for headers, stray quotes and empty rows need both. Splitting is also just an eighth of the samples; the rest is our checks and conversion |
| One file over several partitions | Not built. Its rows would lose their order, and one producer would no longer say how far it has come |
| A streaming buffer of 32 MB in DuckDB | No clear gain: 5.3, 6.8 and 6.2 s for the check, against 7.5, 5.7 and 6.4, beside other work |

## Running again

CSV and JSON are cut as before. Parquet was cut by the length of its text, which only spelling every value can tell, and is now cut by its own types and lengths. No mark says which cut a producer has.
The new one is compared with the stored digest first, and then the old one, so a load that 0.4.0 began goes on through text. With 17 columns of different types, loads that 0.4.0 had finished or was killed in gave the same table as a fresh one.

## Totals by chance

Of 4,000 random tables without totals, of 5 to 204 rows, with small counts and some empty first fields or a firm named Total, the rule for totals refused 160. Half were a row number: the 3 after 1 and 2.
Unless its row is labelled as a total, one ordinary sum of up to three rows no longer counts, which left 17. Nor do counts under ten that are no larger than the column's others, which left 6. Those need `--keep-totals` or `--footer-rows 0`.

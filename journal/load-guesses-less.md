# `load` finds the likeliest reading of a file, and then doubts it

**Problem.** `load` took the likeliest reading and went on. A logger's file whose header came again with one more column lost
every row above the second header, with exit code 0, because the header was "the line that names most of the table's columns".
`192.168.100.200` became a number, and `08:00-12:00` a time with an offset.

| Option | Outcome |
|---|---|
| Read only RFC 4180 with the header on line 1 | Not tried. It would refuse the titles, delimiters and spellings that the manual promises |
| Better scores for the header | Not tried. `Sales, north` above `a,b` is a title or a header, and no score can tell which |
| **Keep the guess, and refuse whenever a second reading would keep more** | Chosen. A line above the header goes only if it cannot be a row. A spelling that may be something else (`Lookalike`) needs another value or an option to settle it, and otherwise a new column stays TEXT |

**What is still passed over.** Titles, exact repeats of the header, and lines of bare delimiters at the file's end, with which
spreadsheets pad. The last could be rows of nulls. They hold no value and are common, so the load names them and goes on;
`--empty-rows keep` loads them.

**Resuming limits the changes.** A file's batches are cut by the length of its values, and a second run skips as many batches as
were written. Any change to those lengths could double the last rows of a file that an earlier release loaded. So Parquet's
bytes stay base64 until they are converted, and the columns from folders weigh nothing.

**Folders changed a file's identity.** It was its name and content, so `region=n/part.csv` and `region=s/part.csv` with the same
bytes were one file, and the second added nothing. The folders now count. A file that was loaded under the old identity is
refused instead of doubled.

**Wide decimals are refused, not read.** DuckDB, which reads Parquet here, gives a decimal of over 38 digits as a DOUBLE. Reading
it exactly would take a second Parquet reader.

**Checked** with 74 resavings of a CSV file, into an existing table and a new one, and 51 of a JSON Lines file. Into the existing
table, the only one that gave other values unasked had every field in quotes, where `""` is now the empty text. A new table
also takes a row of totals as a row, and a spreadsheet's serial dates as numbers, since nothing shows that they are not.

# Taking rows as JSON Lines, CSV and COPY

## The problem

The aim is 1M rows for each server CPU-second, which is 1 µs for a row. [Earlier runs](runs-interfaces.md) gave 433,000 for JSON Lines and 577,000 for `COPY`.
**The aim is still missed.** The decoders became cheaper, but a row that needs no parsing already takes most of that microsecond, or more.

## The decoders alone

Old and new classes ran in turn in one process, each in its own class loader, 15 ms at a time for 36 rounds. A figure is the thread's CPU time in ns for a row: the lower quartile
of the last 24 rounds. The machine was shared and overloaded, and the same code varied by 10% or more. Readings have the 7 columns of `meter_readings`, with skewed meters, noisy values and 2% of each `REAL` null.

| Rows | JSON Lines | CSV | `COPY` text | `COPY` CSV | `COPY` binary | Arrow, unchanged |
|---|---|---|---|---|---|---|
| 5,000 readings | 501 → 460 | 338 → 251 | 475 → 359 | 436 → 354 | 351 → 151 | 59, 54 |
| Bytes allocated for each | 197 → 173 | 628 → 185 | 198 → 174 | 198 → 174 | 295 → 174 | 136 |
| 3 readings | 996 → 932 | **44,839 → 2,058** | 925 → 840 | 909 → 851 | 907 → 702 | 3,306, 3,128 |
| 200 of 100 short doubles | 6,531 → 6,048 | 4,286 → 3,485 | 5,483 → 4,825 | 4,776 → 4,466 | 4,708 → 2,034 | 3,437, 3,587 |
| 5 doubles of 17 digits | 514 → 491 | 382 → 331 | 533 → 512 | 555 → 522 | 256 → 100 | 13, 13 |
| Two decimals, a date, a flag and a word | 420 → 361 | 413 → 259 | 404 → 343 | 347 → 329 | 416 → 362 | 238, 235 |
| 20 texts of 10,000 words, in µs | 69 → 68 | 61 → 54 | 171 → 164 | 197 → 155 | 38 → 52 | 66, 63 |

The worse figure, for binary texts, did not hold in two more runs with each side loaded twice: 53, 55, 35 and 47 µs before, and 45, 47, 33 and 50 after.
A binary decimal, date, flag or text now allocates a slice, so that row takes 1,103 bytes where it took 863.

The floor is reasoned. Building the columns costs what Arrow's decoder does, about 55 ns. One pass over a row's bytes at 1 ns each adds 53 ns for CSV and 127 for JSON.
So CSV and JSON are at about 2.5 times their floor, and the text forms of `COPY` at 3.

## Each change by itself

These come from another such run, on 5,000 readings.

| Change | JSON Lines | CSV | `COPY` text | `COPY` CSV | `COPY` binary |
|---|---|---|---|---|---|
| None | 487 | 306 | 465 | 409 | 380 |
| Short numbers | 461 | 299 | 406 | 376 | 356 |
| Times | 507 | 369 | 413 | 389 | 395 |
| The formats' own changes | 472 | 293 | 336 | 302 | 156 |
| All | 468 | 243 | 318 | 280 | 164 |

The first two do not touch the binary form, nor the third JSON, so those cells show the noise.

- **Each CSV write allocated 2 MB.** Finding the separator set a mark of a million characters on the reader, and never dropped it. Nobody had guessed this: it showed only in the bytes allocated for three rows.
- **Binary `COPY`** copied each length and value into a buffer, and boxed the value. It now reads them where they lie.
- **Text `COPY`** sent each byte through its state machine, and copied the field again into characters. One loop now does both for ordinary bytes. Skipping such runs without also making the characters gained nothing.
- **Short numbers.** One pass collects the digits, which then make an integer, a decimal or, by one exact division, a double. Jackson's parser keeps every other double. It was already fast, so most of the gain is in decimals:
  their row fell from 384 to 318 ns as JSON. A first version divided floats, which is exact only up to 7 digits, and so would have read most measured values twice. Now a float is rounded from the double, unless that is a tie.
- **Times** are read at fixed places, without a reader object. That saves up to 24 bytes for a row, and **no time**: 141 and 137 ns before, 138 and 140 after, for rows of one time. It was a wrong guess that times were costly.

Another wrong guess was that a string is made for each value. That holds only for flags, UUIDs, blobs and some texts.

## End to end

Three nodes with `node.cores=2` and fsync took each form in turn from one writer, for 2 or 3 s, followed by a durable write. The count and a sum were checked. Figures are µs of all nodes' CPU for a row, without the compiler's threads,
in the third and fourth rounds. The compiler added 0.2 to 0.9 µs to most, and up to 3.4. The load average moved between 26 and 128, and a merge counts for whichever form was being written.

| Rows in a call | Code | JSON Lines | CSV | `COPY` text | `COPY` CSV | `COPY` binary | Arrow, unchanged |
|---|---|---|---|---|---|---|---|
| 5,000 | Old | 3.01, 3.75 | 3.23, 2.44 | 2.29, 2.38 | 2.38, 2.61 | 2.58, 2.16 | 1.97, 1.71 |
| | New | 2.87, 4.87 | 2.01, 2.30 | 2.19, 2.02 | 1.90, 1.67 | 1.63, 1.45 | 1.72, 1.56 |
| 50,000 | Old | 2.34, 2.55 | 1.10, 1.11 | 1.79, 1.66 | 1.29, 1.27 | 1.13, 1.25 | 0.80, 0.59 |
| | New | 3.14, 3.72 | 1.47, 1.57 | 1.68, 1.42 | 1.45, 1.42 | 0.99, 1.11 | 0.81, 0.73 |

The new code won most cells of the first pair and **lost JSON and both kinds of CSV in the second**, where it ran under the heavier load. The noise exceeds the 0.04 to 0.2 µs that decoding gained, so these runs confirm no gain.
JSON came first in each round, and paid for the merges of the round before: 0.8 to 1.0 µs. The decoders' own threads took 0.63 µs before and 0.54 after for JSON, and 0.31 and 0.35 for CSV.

What they do show is the limit. With 5,000 rows in a call, Arrow takes 1.6 µs or more, of which decoding is 0.06. No parser can reach the aim until the log, sealing and each request are cheaper.
Repeat this on an idle machine, with a table for each form.

## Same values, same errors

Old and new code read 4.2 million generated bodies, in all five forms and all types, with values near each limit, damaged bytes and cuts anywhere. The 1.8 million batches had the same bytes, and the 2.4 million errors the same words.
`TextParserTest` keeps a short form against the JDK's parsers.

Those bodies were small. One error differs on purpose in a CSV body of over 8 KB: bad UTF-8 is reported within a few kB of its row, where it could be a megabyte before. A fault in row 1,000 was said to be in row 17, "or soon after it".
So a bad value between the two is now reported first.

## Not tried

A JSON scanner of our own could approach the floor and save about 0.25 µs. It would have to hand each unusual row to Jackson to keep the errors, and the rest of the path costs several times as much.

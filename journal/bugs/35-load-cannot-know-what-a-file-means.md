# `load` passes over last lines of bare delimiters, and takes totals and serial dates as they stand

**Found by** a developer, while resaving files with spreadsheets.

**How it shows.** A last line `,` adds no row; the load names it. Into a new table, `Total,5` is a row and `46392` a number.

**Cause.** Each of these files has two meanings. A spreadsheet pads with `,`, and pandas writes a row of nulls as `,`. A row may be called `Total`, and 46392 may be a count.
No reading of the bytes is right for both writers: pandas 3.0 writes the rows (1, 2) and (null, null) as exactly `a,b¶1,2¶,¶`, which is also one row and a padded line.

**What was weighed, and not built.** Asking in the first case would refuse the padded files that the manual promises to read without an option; keeping the lines would add rows that those files lack.
In the other two the table holds exactly what the file says, and any guess would drop or change a value of some other file. `--empty-rows keep`, or a table that is created first, says what is meant.

## Totals, later

That reasoning missed a third way, which is to ask. A row of totals doubles every sum, so it is a wrong answer. The other two became stated limits.

The first plan was to stop at a last row that alone changes a new column's type. It misses the test's own file, where `Total` stands below other words, and every existing table.
So `Totals` has three signs: that one, a label in one of the last three rows that no other row has, and a last row that holds the sums of those above.
The sums need no language, but by themselves they would stop every file whose IDs are 1, 2, 3. They count with an empty or labelled first field, or else with three addends and in most numeric columns.
A change from BIGINT to DOUBLE, or a code without letters, is no sign.

An option `--totals skip` was weighed. What it drops would depend on whether the table exists, so a second run could read a file otherwise. `--footer-rows N` says it outright, and also covers remarks below a table.

**Narrowed, and subtotals.** A tester (a model) wrote 24 small files. The first rules stopped ordinary ones: a filling station called Total, a column of function names,
powers of two (2,048 is within 0.1% of 2,047), and a month of alarms in which the last day's 3 followed three 1s. And they passed reports with subtotals, whose label is not unique and whose last row is not half the sum.

- A label now needs support: it comes first in its row, or the row has a blank or a sum.
- Whole numbers must add up exactly. An unlabelled row that begins with its own ID or time is no total.
- Rows whose first value has a word for total are added up apart. If they come to one, two or three times the rest, and the file ends with one, the load stops.
  Without that last condition it would stop statistics that list Total, Male and Female for each year.

Still asked about: `pad,3` below three rows of 1, which cannot be told from a total in an unknown language. Still missed: totals above their rows.

**Tests.** `FaithfulLoadTest.csvThatCouldLoseSomethingIsRefused` and `lastRowsOfNullsArePaddingAndSerialDatesAreNumbers`.

## Resaved files

One CSV and one JSON Lines sample were rewritten in 124 ways, as spreadsheets and people save them, and read into a new table; the CSV ones also into an existing one. No value was changed.
Full-width digits and the negatives `(17.75)` and `17.75-` were refused by a numeric column, and made a new one TEXT. They are now numbers. A new column needs a fraction somewhere, because `(1)` and `2-` are also footnotes and grades.
It needs a plain number too: at first a column of standard errors, `(0.05)`, silently became negative. Judging each field alone had also left a column of accounts TEXT for one `(2)`.
Left as they were: a cell such as `#DIV/0!` makes a new column TEXT, and `""` is the empty text even where the writer quotes everything.

## Totals anywhere

Totals at the top, or with more rows or over two notes below them, still loaded in silence. So did subtotals once `--footer-rows 1` had removed the grand total.

Dropping "and the file ends with one" from the rule for subtotals is too little: one group without a subtotal, or one note in a numeric column, spoils a sum over the whole file.
Matching any two or more neighbours is too much: a filling station called Total would often follow a 1 and a 2.
`Subtotals` replaces that rule. Rows are marked by a word for total to the left of the number (so the ID of `3,Total Recall` is none), or else by an empty first field.
A marked row adds up if it holds the sum of the whole run above or below it, or of all rows above. The load stops if half of them do. Averages are passed over.

Statistics that list Total, Male and Female are now asked about, which reverses the choice above. They have the same bytes as a report with its totals first, and they do double a sum.
`--keep-totals` answers the question, and can go with `--footer-rows 2`. Still missed away from the end: totals under an unknown word, and ones that do not add up.

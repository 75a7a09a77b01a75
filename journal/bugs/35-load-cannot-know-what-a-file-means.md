# `load` passes over last lines of bare delimiters, and takes totals and serial dates as they stand

**Found by** a developer, while resaving files with spreadsheets. **It is not fixed.**

**How it shows.** A last line `,` adds no row; the load names it. Into a new table, `Total,5` is a row and `46392` a number.

**Cause.** Each of these files has two meanings. A spreadsheet pads with `,`, and pandas writes a row of nulls as `,`. A row may be called `Total`, and 46392 may be a count.
No reading of the bytes is right for both writers: pandas 3.0 writes the rows (1, 2) and (null, null) as exactly `a,b¶1,2¶,¶`, which is also one row and a padded line.

**What was weighed, and not built.** Asking in the first case would refuse the padded files that the manual promises to read without an option; keeping the lines would add rows that those files lack.
In the other two the table holds exactly what the file says, and any guess would drop or change a value of some other file. `--empty-rows keep`, or a table that is created first, says what is meant.

**Test.** `FaithfulLoadTest.expectedFailureOfLastRowsOfNullsTotalsAndSerialDates`.

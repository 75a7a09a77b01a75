# `load` shifted the old dates of Spark's files

**Found by** a developer (a model), as a relative of the same fault in COPY.

**Cause.** Spark and Hive can count early days in the Julian calendar, and say so in the footer. DuckDB ignores that, so such a date was read as another day.

**Fix.** `load` refuses such a value, by COPY's own rule (`OldCalendar`).

**Cost.** The dates and times of such a file are read once more.

**Test.** `WholeFilesTest.anEarlyDateInTheOldCalendarIsRefused`.

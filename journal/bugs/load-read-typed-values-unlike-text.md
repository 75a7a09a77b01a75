# `load` ignored `--null` for typed numbers, and refused pandas' dates

**Found by** an independent tester (a model), on file loading.

**How it showed.** With `--null -999`, Parquet's -999 was stored as a number. A Parquet time at midnight was refused by a DATE column, though the same text in CSV loads.

**Cause.** Typed values passed by both the null texts and the spellings of dates.

**Fix.** A Parquet or JSON number is compared with `--null` by its value, and a time at midnight is a date.

**Cost.** With such an option, Parquet's numeric columns go through text, which is slower. A rerun over a file whose -999 was stored stops, since it now reads it otherwise.

**Tests.** `FaithfulLoadTest.aNumberCanMeanNullInEveryFormat` and `aParquetTimeAtMidnightIsADate`.

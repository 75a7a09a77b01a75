# `load` read Parquet's floats by their spelling

## Found by

An independent tester (a model), on the clients.

## How it showed

A float of 0.1 went into a DOUBLE as 0.1, where Arrow, `Producer.add` and `CAST` give 0.10000000149011612. From 2^24 on it went by its value. A double just between two floats went into a REAL as the other one.

## Cause

Parquet's values passed through their text, and [an earlier fix](load-rounds-whole-numbers.md) made an exception only for large ones.

## Fix

Every finite float goes to `ColumnBuilder.add` as a number, as those of Arrow and Java do. Batches of earlier releases are compared as those made them, so their files still count as loaded.

## What failed or was guessed wrong

Whole numbers in CSV and JSON still become the nearest REAL or DOUBLE, where Arrow's integers are refused. Text has no integer type: JavaScript writes the double 2^70 / 10 as 118059162071741130000, which no DOUBLE is exactly, and 16777217 may be a double on its way into a REAL. Refusing those would stop running producers. INSERT and COPY round them too.

## Cost

Such columns get other last digits than from 0.3.0, also within a file that 0.3.0 began.

## Test

`FaithfulLoadTest.parquetsFloatsGoByTheirValueAsArrowsDo` and `WholeFilesTest.floatsThatAnEarlierReleaseLoadedByTheirSpellingStayLoaded`.

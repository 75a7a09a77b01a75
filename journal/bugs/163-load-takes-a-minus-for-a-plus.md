# `load` put a column `A-` into `A+`

## Found by

An independent tester (a model), on the clients.

## How it showed

Exported energy was stored as imported, with exit code 0.

## Cause

Names were compared without any character that is not a letter or a digit. That also dropped the vowel signs of Devanagari, and units.

## Fix

`ColumnNames` keeps signs, comparisons and marks. A dash is a minus unless it joins two words or stands between spaces. Two names with different units or currencies differ.

## What failed or was guessed wrong

Stripping only the punctuation between words, as the manual put it, refuses `Energy (Wh)` for `energy_wh`, and still takes `A- (kWh)` for `A+ (kWh)`.

## Cost

A file's `A+` no longer goes into a column `a`.

## Test

`ColumnNamesTest`, and `WholeFilesTest.exportedEnergyIsNotTakenForImported`.

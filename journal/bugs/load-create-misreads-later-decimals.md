# `load --create` made a BIGINT for a later file's decimals

## Found by

An independent tester (a model), on the clients.

## How it showed

January had `3` and February `1,234`. The load stored 1234 without asking. With `1.234` it made the table, wrote January, and could never load February.

## Cause

A later file allowed a type if some convention fitted, whatever the one that it would be read by. It was then read under the rule for a whole-number column that the user had made.

## Fix

Each later file chooses its convention as if it were the first, and the type must hold its values under that one. A question comes before the table is made. The same goes for a type that Parquet declares.

## What failed or was guessed wrong

The fix of bug 164 compared types and left out spellings.

## Cost

None.

## Test

`WholeFilesTest.aLaterFileOfANewTableIsReadAsIfItWereTheFirst`.

# One row in an indexed table ended every leader

## Found by

An independent tester (a model), on guards.

## How it showed

A write-only key sent one word of ten million U+FDFA. It was acknowledged, and each leader in turn ran out of heap.

## Cause

`Words` folded the whole word before it cut it to 255 characters. That letter becomes 18, and the next step allocates four times as much. It was one of several: respelling took an int for each character of a text, testing a text listed all its words as strings, and inverting took up to 100 bytes for each distinct word, with a limit that was looked at only between texts.

## Fix

`Words` now reads UTF-8 a little at a time, and folds only the first 2,040 characters of a word. `Search` counts hits over the last few words. A text over 128 KiB is indexed under one marker term, and each search tests it (`LongTexts`). `SplitWriter` goes to disk by bytes. Rows are packed in steps of 1 MiB, and a larger row reserves its copies from the pool.

## What failed or was guessed wrong

Cutting the word, as the report suggested, mends that row alone: 300,000 short distinct words in one text do the same through the inverter. Inverting such a text in parts would need Lucene positions across segments of one document, which it does not have. Splitting a text into chunks at spaces fails for Chinese, which has none.

## Cost

Every search reads each text over 128 KiB in the pieces that it visits. Backfills write more, smaller segments. The rules for words are now version 2, so indexes are built again once.

## Test

`IndexKindTest.hugeTextsAreIndexedInAFewTimesTheirSizeAndStillFound` and `aWordIsFoldedOnlyAsFarAsItCounts`.

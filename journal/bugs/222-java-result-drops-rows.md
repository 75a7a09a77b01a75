# A Java result ended normally without the rest of a batch

## Found by

An independent tester (a model), on the clients and connectors.

## How it showed

After `iterator().next()`, `toList()` gave none of the 99 rows that remained.

## Cause

Each iterator kept the batch that it was reading to itself.

## Fix

The result keeps it, for all its iterators. `nextBatch` fails while an iterator is in the middle of one.

## Cost

None.

## Test

`QueryTest.readingOnAfterAnIteratorDropsNoRow`.

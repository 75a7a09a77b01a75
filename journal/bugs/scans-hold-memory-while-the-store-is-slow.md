# Queries of history on a slow store shut out scans of recent rows

## Found by

An independent tester (a model), on the fixes for sealing and memory. The fix for concurrent `SELECT *` had caused it.

## How it showed

With the store at 8 s a request, 12 sums over one table's history made every count of another table's 30,000 recent rows time out.

## Cause

A task reserved 10 MiB for its hot rows, and kept that while it then waited for its files. A small node has room for three tasks.

## Fix

A task gives its memory back after its hot rows and after each round of files, and takes it again only once the next files are at hand.

## Cost

A task that waits for the store keeps its filter's arrays outside any budget. Only so many tasks may wait for it at once.

## Test

`ScanMemoryTest.aTaskHoldsNoMemoryWhileItOpensFiles`.

# A former leader's pieces could keep lost rows in a view

## Found by

An independent tester (a model), on reads, as a lead from reading. It was then shown in the test below, over a modelled log, and not on running nodes.

## How it showed

A leader moves, and the old one keeps its unsaved pieces. All of the partition's replicas then lose their disks, or are declared gone, before those rows are durable. The view has rows that the table lacks, and once the piece is saved that is for good.

## Cause

Unsaved pieces were dropped only at a restore. Replicated rows can also be lost within one incarnation, and a range does not show that its epoch was cut short.

## Fix

A node notes for each partition the last epoch that is known to have all the rows in its chain. When it hears of a later one, it asks that epoch's leader, and drops the pieces if their rows are lost. Reads and saves go by the epoch of their own positions, so a node that has not heard of it does not use the pieces either.

## What failed or was guessed wrong

Dropping every piece with rows that are not durable at each move is simpler, but in a store outage it would rebuild the whole backlog. Having only the borrower check its loans leaves the holder free to save them. One proof is not enough for good: a move that loses nothing can be followed by one that does.

## Cost

One call for each stage and leader after a move. Reads of those partitions wait up to 500 ms for it, and then scan. A read that uses a loan sends the whole cut to each node.

## Test

`StoredPiecesTest.aFormerLeadersPiecesNeverOutliveTheirRows`.

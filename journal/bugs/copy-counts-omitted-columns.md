# COPY counted omitted columns toward 32 MiB

## Found by

An independent tester (a model), on the clients.

## How it showed

Two columns of a table of 200 stopped at row 20,993.

## Cause

The decoder reckoned with all the table's columns, and a block filled the omitted ones with nulls.

## Fix

The decoder has only the named columns. A block fills only those that some statement has given, and the table's first.

## Cost

One batch can now have far more rows than before. With 4,000,000 of them, a query of all 200 columns took 47 s on a busy machine before they were durable.

## Test

`PostgresBlocksTest.omittedColumnsDoNotCountTowardAWrite`.

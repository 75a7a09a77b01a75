# Python doubled a split write's first parts after an abandoned one

## Found by

An independent tester (a model), reading the clients.

## How it showed

A job gave up a write that was `partly_written`, and died within its next split write. Started again, it wrote that one's first parts twice.

## Cause

The bookmark counted the new write's rows on from the old one's, as is right when a call goes on with it. The restarted job then compared the wrong rows.

## Fix

The bookmark also has the rows at which the last eight such calls began, and a restarted job tries each as the beginning of its rows. [Pieces with a digest](python-replayed-job-doubles-split-writes.md) have since replaced this.

## What failed or was guessed wrong

Counting afresh at each call would double the rows of a job that goes on after the failure, and after a restart offers the whole write again.

## Cost

Up to eight more comparisons after such a restart.

## Test

`test_split_writes.py::test_a_job_that_dies_after_writes_that_failed_in_part_doubles_nothing`.

# A restarted Python job doubled two split writes

## Found by

An independent tester (a model), on the latest fixes of `load` and the Python client.

## How it showed

One write ended `partly_written`, and the job was killed inside the next. The restarted job made the same two calls, and the written rows of both were doubled.

## Cause

A bookmark described one run of consecutive batches, which the cluster compared under their sequences. Any new batch replaced it, and with it what was known of the calls still to be repeated.

## Fix

The bookmark lists a *piece* for each call that stopped in the middle: a count of rows and a digest of their values. A call skips the longest piece that it begins with, and then looks for one that goes on from there.
Every batch carries the pieces that have not been repeated yet, so it no longer matters how the calls before them end. They are given up when more writes have finished than had failed before them, so that equal rows much later are new rows.
The digest covers all parts, not the last 32, and nothing is sent to be compared.

## What failed or was guessed wrong

Three patches of the consecutive form each left a variant. The last let a span end where another call began, and failed when the first write got further the second time.
Pieces that the cluster compares would be forgotten after 32 further batches. A digest of the bytes was rejected earlier, rightly: they differ with slices, and with the types that pandas infers. This one is of the values.
Raising the old failure again would refuse rows that can now be written.

## Cost

The client hashes all but the last part of a split write; for dicts that is a second encoding. Rows that come again as dicts in place of columns, or with times as text, are other rows.
A bookmark holds 20 pieces. Beyond them the oldest is forgotten, unless a call goes on with the one before it.

## Test

`test_replayed_jobs.py`, a seeded model of refusals, lost answers and kills at every batch; `test_digest.py`; and `test_a_repeated_write_that_fails_no_more_leaves_the_next_its_beginning` in `test_split_writes.py`.

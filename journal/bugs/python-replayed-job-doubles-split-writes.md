# A restarted Python job doubled two split writes (open in part)

## Found by

An independent tester (a model), on the latest fixes of `load` and the Python client.

## How it showed

One write ended `partly_written`, and the job was killed inside the next. The restarted job made the same two calls, and the written rows of both were doubled.

## Cause

A call was only compared with spans that reach the end of the bookmark, so the first matched none. Writing it again replaced the bookmark.

## Fix

A span may also end where another call began. The rest of such a write is cut as before, so the same part is refused before anything is written, and the next call is compared with what follows. The bookmark keeps all calls, for a further restart.

## What failed or was guessed wrong

Still open: if the first write gets further the second time, its rows are right, but it replaces the bookmark, and the beginning of the second is doubled. A bookmark describes only consecutive batches of one count of writes; another form was not attempted, for lack of time. Raising the old failure again without trying was rejected, since its code is not kept.

## Cost

The first calls after a restart may compare more spans.

## Test

`test_a_job_that_repeats_a_failed_write_and_the_next_doubles_neither` and `test_expected_failure_of_a_repeated_write_that_fails_no_more` in `test_split_writes.py`.

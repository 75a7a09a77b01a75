# The console showed "durable" for a new token that was not

## Found by

An independent tester (a model), on the console.

## How it showed

After an INSERT in a store outage, the new token had the old one's ticks until the next poll.

## Cause

Neither a write nor typing cleared the progress; only the next answer replaced it.

## Fix

Every change of the token clears it at once, and asks again.

## Cost

None.

## Test

`test_console.py::test_a_new_token_never_shows_the_old_one_s_progress`.

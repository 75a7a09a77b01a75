# The console said "not filling" while the backlog grew

## Found by

An independent tester (a model), on the console.

## How it showed

With the store down and 100 KB/s written, the headroom column said "not filling".

## Cause

The node caps headroom at a day, and the page took the cap for no growth.

## Fix

It says "over 24 h", which is true either way.

## Cost

None.

## Test

`test_console.py::test_ample_headroom_does_not_claim_that_nothing_fills`.

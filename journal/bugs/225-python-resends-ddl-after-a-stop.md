# Python sent DDL again after a planned stop of its node

## Found by

An independent tester (a model), on the clients and connectors.

## How it showed

A RENAME had taken effect when its node got SIGTERM. The client sent it to the next node, and reported `NOT_FOUND`.

## Cause

The error named no outcome, and the client took that for no effect.

## Fix

The client resends only reads and what was `not_written`, which is [the fix for the repeated PURGE](116-python-resends-purge.md). That was made before this report came, and the tester's script was then run against it.

## Cost

None.

## Test

Those of that fix, in `test_holders.py`.

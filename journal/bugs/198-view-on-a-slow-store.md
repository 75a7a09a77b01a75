# A view that was created on a slow store never started

## Found by

An independent tester (a model), on crowds and outages.

## How it showed

With a store at 2.5 s a request, a new view or index had taken in no row after 90 s.

## Cause

Each attempt to read the manifest had 2 s, and then began again.

## Fix

The limit doubles after each attempt that runs out of it, up to two minutes.

## What failed or was guessed wrong

One long limit would have done for this case. But a node that starts in an outage gets the manifest from the committer, and would then have waited out the store before it asked again.

## Cost

None.

## Test

`StoredPiecesTest.aViewStartsOnAStoreThatTakesSecondsForARead`.

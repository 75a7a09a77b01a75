# Setting and resetting retention on a slow store broke a view on every node

## Found by

An independent tester (a model), on the core.

## How it showed

With no node missing anything, every read of the view failed four plans and scanned the table.

## Cause

The view's folder got its old name back while the sweeper, which had found that name undefined, was still deleting it.

## Fix

[No name is used twice now](199-missed-retention-change.md). That fix was made before this report came, and the tester's script was then run against it.

## Cost

None beyond that fix's.

## Test

`RetentionChangesTest`.

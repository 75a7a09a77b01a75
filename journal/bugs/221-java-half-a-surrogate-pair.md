# A Java parameter with half a surrogate pair was stored as `?`

## Found by

An independent tester (a model), on the clients and connectors.

## How it showed

A note that `substring` had cut inside an emoji was stored as `fault ?`.

## Cause

The client turned it into UTF-8 with `getBytes`, which replaces what it cannot encode, before the node could check.

## Fix

`Query.of` refuses such a parameter or statement, and `ProducerOptions` such an ID, where two could have become one.

## What failed or was guessed wrong

A strict encoder in the wire's `writeText` would also fail on error messages that quote half of a pair.

## Cost

None.

## Test

`QueryTest.halfASurrogatePairIsRefused`.

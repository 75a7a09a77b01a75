# Java's `Row.get` gave another column

## Found by

An independent tester (a model), on the clients.

## How it showed

With the columns `Ω` and `ω`, `get("ω")` gave the first.

## Cause

It compared names with `equalsIgnoreCase`, where SQL disregards only the case of ASCII letters.

## Fix

The exact name comes first, and then one that SQL takes for the same.

## Cost

`get("Ä")` no longer finds `ä`.

## Test

`QueryTest.aNameGivesItsOwnColumn`.

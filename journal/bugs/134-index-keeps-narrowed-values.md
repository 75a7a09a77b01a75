# A search index kept cut values after a column was widened

## Found by

Two independent testers (models), on histories and on reads.

## How it showed

After `ALTER COLUMN ... TYPE DECIMAL(30,2)`, the table had 184467440737095523.16 and a search gave 7.00, also after a restart.

## Cause

An index holds whole rows. A leader that had not heard of the `ALTER` took a wider row and copied it under its old type. The index guarded against new columns, and not against wider ones. A late node that merged saved pieces, or read a hot tail, did the same.

## Fix

A leader no longer takes a row of a schema that it lacks. Apart from that, the index compares each batch's and each merged piece's types with its own, and fails with `UNAVAILABLE` until the node has heard of the change. Indexes of earlier releases are built again, since a cut value cannot be told from a true one.

## What failed or was guessed wrong

A schema version in each piece's footer was the first plan. Blocks already name their types, so that would have been a second source of the same fact. Rebuilding made the reader of release 0.1.0's pieces without lengths dead code, so it and its test were removed.

## Cost

One backfill of each index after the upgrade. Reads are exact and slower meanwhile.

## Test

`IndexKindTest.aNodeThatHasNotHeardOfAWideningNeverCutsAValue`. `DerivedLifecycleTest.anIndexWithAnEarlierReleasesWordsIsMadeAgain` covers the rebuild.

# One fuzzy search ended every node

## Found by

Two independent testers (models), on reads and on guards.

## How it showed

256 words of 64 Korean letters, each with `~`, on a table of 12 rows. All nodes ran out of heap.

## Cause

Each word became a Levenshtein automaton, a run automaton and a compiled query, on the coordinator and on every leader: megabytes for each word beyond ASCII.

## Fix

No automata are built. `Nearness` works out the edit distance directly, and tells at which character a word can no longer be near. `PatternQuery` walks the sorted terms and leaps past that start. Prefixes take the same query. Ranking keeps at most 4 MiB of counts for a piece's patterns.

## What failed or was guessed wrong

Keeping automata for short searches was considered. One Latin word still takes some hundred kilobytes, and a node serves 512 reads at once, so there would have been two matchers to keep equal and still no bound.

## Cost

A fuzzy word seeks more often in a large dictionary than an automaton did. It was not timed.

## Test

`IndexKindTest.theLargestFuzzySearchNeedsLittleMemory`. `SplitTest` compares the new matcher and query with a naive one.

# `follow` never got past a large value

## Found by

An independent tester (a model), on the clients and connectors.

## How it showed

With a text of 21 MB, it failed at every start. It also printed -0.0 as 0.0.

## Cause

It parsed each answer with a mapper of its own, which kept Jackson's limit on strings, and printed the tree.

## Fix

It prints the node's own text, and parses it with the commands' one mapper only for the cut.

## Cost

None. One answer must still fit in the command's memory.

## Test

`BrokenStreamsTest.followPrintsAnyValueAsTheNodeSpelledIt`.

# `sql` hung when its node froze in mid-result

## Found by

An independent tester (a model), on the clients.

## How it showed

With `--timeout 15s`, it still waited after 100 s.

## Cause

The JDK's timeout for a request ends when the headers have come.

## Fix

Every body that a command reads is watched. If a read waits longer than the statement's timeout and the usual grace, the stream is closed and the command fails.

## What failed or was guessed wrong

One deadline for the whole body would fail a long export to a slow reader, which is not the node's fault.

## Cost

None.

## Test

`BrokenStreamsTest.aNodeThatFreezesInMidAnswerEndsTheCommand`.

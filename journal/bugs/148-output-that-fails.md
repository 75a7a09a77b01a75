# `follow` skipped rows and `sql` exited 0 when the output could not be written

## Found by

An independent tester (a model), on the clients.

## How it showed

With a full disk under standard output, `follow` went on and its later cuts passed the missing rows. `sql --format csv` exited 0 with a third of its rows.

## Cause

The command's writer wrapped `System.out`, which swallows every failure, so `checkError` could never be true.

## Fix

Every command writes through `StrictOutput`, straight to the file descriptor. Its first failure ends the command with exit code 1, and nothing is written after it.

## What failed or was guessed wrong

Making `checkError` work was the first idea. A `PrintWriter` goes on writing after a failure, so a result could still have a hole in it, and a script would have run its later statements.

## Cost

`tidewater sql ... | head` now ends with an error about the broken pipe.

## Test

`BrokenStreamsTest.aFullDiskEndsTheCommand`.

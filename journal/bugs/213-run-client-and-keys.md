# `deploy/run-client` could not manage keys

## Found by

An independent tester (a model), on the operator's tools.

## How it showed

`run-client CONFIG key list` said "Unknown options: '--url'".

## Cause

The script put `--url` after the first word, and `key` takes options only after its second.

## Fix

It counts the command's words.

## What failed or was guessed wrong

Putting the option last would break a command that has `--` before its arguments.

## Cost

None.

## Test

`test_deploy.py`.

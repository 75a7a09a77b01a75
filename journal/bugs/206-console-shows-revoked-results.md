# The console showed a revoked key's results to the next key

## Found by

An independent tester (a model), on the console.

## How it showed

After a key was revoked and another entered, the first key's rows, chart and SQL stayed.

## Cause

Entering a key changed only the stored key.

## Fix

It clears the page, as signing out does.

## What failed or was guessed wrong

Clearing at each refusal for want of a key would wipe what someone types before signing in, once a second.

## Cost

None.

## Test

`test_secure.py::test_the_console_keeps_nothing_of_one_key_for_the_next`.

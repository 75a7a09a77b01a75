# The console kept results after signing out

## Found by

An independent tester (a model), on the console.

## How it showed

With its node paused, the rows, chart and SQL stayed after "Sign out". The browser's back button also brought the SQL back.

## Cause

Only a reload cleared the page, and that needs the node. The browser restores forms, and keeps pages that are left.

## Fix

The page clears itself, on signing out and when it is left with a key. It drops any answer that was asked for under another key. Its fields are not restored.

## Cost

With keys, leaving the page loses the statement in its box.

## Test

`test_secure.py::test_the_console_keeps_nothing_of_one_key_for_the_next`. The back button has no test.

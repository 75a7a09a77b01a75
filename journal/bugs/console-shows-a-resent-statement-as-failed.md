# The console could show a statement as failed that had run

## Found by

An independent tester (a model), reading the clients.

## How it showed

The browser sent a statement twice, the first copy ran, and the second was refused before its ticket was looked at. The page showed only the refusal.

## Cause

The page could not tell whether a refusal was of the copy that had the ticket.

## Fix

That copy's answer has a header. After any other refusal of a change, the page uses the ticket up with `SELECT 1`. If that works, nothing has run or will. Otherwise the outcome is unknown.

## Cost

A node that refuses both shows an unknown outcome for a statement that never ran.

## Test

`test_console.py::test_a_refusal_of_the_second_copy_says_nothing_of_the_first`.

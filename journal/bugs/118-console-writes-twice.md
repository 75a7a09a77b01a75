# The console wrote an INSERT twice when its connection broke

## Found by

An independent tester (a model), on the console.

## How it showed

Through a relay that passed the request on and then reset the connection, the page said "1 written" and the table had two rows.

## Cause

A browser sends a POST again by itself when a reused connection dies before any answer, and the page cannot see it.

## Fix

The page takes a ticket before each statement. The node that gave it keeps it until it is used, and a node that gets the statement redeems it there first. A ticket that is used or unknown gives the outcome `unknown`.

## What failed or was guessed wrong

A random ID that the node remembers needs no first call, but fails open: a restarted node, or another behind a balancer, has not seen it. A producer and sequence would cover INSERT and not DDL. The test has the page's own `fetch` send twice, since whether a browser does so depends on the state of its connections.

## Cost

One more round trip for each statement in the console.

## Test

`test_console.py::test_a_statement_that_the_browser_sends_twice_runs_once`.

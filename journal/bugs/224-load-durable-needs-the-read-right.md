# `load --level durable` failed for a key with only the write right

## Found by

An independent tester (a model), on the clients and connectors.

## How it showed

It printed "loaded 1 rows", and then `FORBIDDEN` with exit code 1.

## Cause

It took its token from a SELECT.

## Fix

It waits on its own tokens, which is [the fix for lost rows that it called durable](113-load-calls-lost-rows-durable.md). That was made before this report came.

## Cost

None.

## Test

`test_secure.py::test_the_native_client_loads_a_file_by_url`, which now loads at `durable` with such a key.

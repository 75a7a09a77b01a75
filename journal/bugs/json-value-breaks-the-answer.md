# A JSON value could make HTTP's answer invalid

## Found by

An independent tester (a model), on the clients.

## How it showed

`'[1,2,]'::JSON` gave a 200 that was no JSON. A value with a line that began `{"error":` made the console say that the node did not answer.

## Cause

DuckDB keeps a JSON value as it was spelled, and it was copied into the answer.

## Fix

`StrictJson` puts it on one line, drops commas before a bracket and quotes `nan` and `inf`. Formats that carry the value as text keep its spelling.

## Cost

One pass over each JSON value.

## Test

`test_console.py::test_a_json_value_is_shown_however_it_is_spelled`.

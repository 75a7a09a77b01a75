# Python stored bytes as base64 text, and decoded text for a BLOB

## Found by

An independent tester (a model), on the clients.

## How it showed

In dict rows, `b'breaker open'` for a TEXT column was stored as `YnJlYWtlciBvcGVu`, and `'68AA10FF'` for a BLOB as six other bytes.

## Cause

The client encoded by the value's type, and the node decoded by the column's.

## Fix

The producer knows the columns' types, and asks again when it meets a name that it lacks. Bytes for any other column than a BLOB must be UTF-8, and a BLOB takes only bytes. NumPy's times, which went as a count of nanoseconds, go as times.

## What failed or was guessed wrong

Storing a `str` in a BLOB as its UTF-8 would match Arrow. But a program that passes base64 on purpose would then store other bytes in silence, so it is refused.

## Cost

Dict rows are copied once more. Programs that pass base64 for a BLOB must pass bytes. A column that is dropped and added again under its name, as BLOB in place of TEXT or the reverse, needs a new producer.

## Test

`test_values.py::test_bytes_and_text_go_by_their_column` and `test_a_numpy_time_stays_a_time`.

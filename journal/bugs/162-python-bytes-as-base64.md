# Python stored bytes as base64 text, and decoded text for a BLOB

## Found by

An independent tester (a model), on the clients.

## How it showed

In dict rows, `b'breaker open'` for a TEXT column was stored as `YnJlYWtlciBvcGVu`, and `'68AA10FF'` for a BLOB as six other bytes.

## Cause

The client encoded by the value's type, and the node decoded by the column's.

## Fix

The write names the columns whose strings are base64, in a new argument `blobs`. The node refuses it unless those are exactly the BLOBs that have values. NumPy's times, which went as a count of nanoseconds, go as times.

## What failed or was guessed wrong

The first fix had the producer remember the columns' types, and convert by those. An independent tester (a model), on the fixes for producers, renamed a TEXT column and added a BLOB under its name: the running producer then stored other bytes, where 0.3.0 had been right. Only the node knows a column's type at the moment of the write.

Storing a `str` in a BLOB as its UTF-8 would match Arrow. But a program that passes base64 on purpose would then store other bytes in silence, so it is refused.

## Cost

Programs that pass base64 for a BLOB must pass bytes, and bytes for TEXT must be decoded first.

## Test

`test_values.py::test_bytes_and_text_are_never_taken_for_each_other` and `test_a_numpy_time_stays_a_time`.

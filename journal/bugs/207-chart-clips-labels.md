# The console's chart clipped labels without a mark

## Found by

An independent tester (a model), on the console.

## How it showed

Bars with Japanese labels, or wide Latin ones, lost their start, so all read the same.

## Cause

Each letter was taken for 7.5 pixels.

## Fix

Labels are measured in the axis's font.

## Cost

None.

## Test

`test_console.py::test_wide_letters_have_room`.

# The console's chart failed on very large or small numbers

## Found by

An independent tester (a model), on the console.

## How it showed

Values near 1e17 froze the tab and threw, or had no axis. Values near 1e-20 got an axis from 0 to 100.

## Cause

The chart library steps through ticks by adding, which stands still when the step is below a double's precision, and it has a least range.

## Fix

`scale.js` shifts and scales each axis into an ordinary range, and turns ticks back into labels.

## Cost

None.

## Test

`test_console.py::test_very_large_and_small_numbers_get_an_axis`.

# The console's chart dropped rows in silence

## Found by

An independent tester (a model), on the console.

## How it showed

Three rows within one millisecond became one point, without their peak. 100 IDs near 1.8e18 became one dot.

## Cause

Places were JavaScript dates and doubles, and points were kept by place.

## Fix

Times keep their microseconds. Large whole numbers are placed by their exact distance from a round one. Rows that still have no place of their own, or a null one, are counted in a note under the chart.

## Cost

None.

## Test

`test_console.py::test_a_chart_draws_every_row_or_says_how_many_it_lacks`.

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

## Two more ways, found on 0.4.0

Three readings a second apart and three a day later drew nothing: each run had a line, under a pixel long, which the gaps' clipping removed, and only lone points got dots.
Now every run under six pixels gets dots. The test reads the canvas, since the earlier ones read only the data that was given to it.

With one repeated time, the chart took columns as names until all rows differed, so readings became names. A column of numbers now names lines only if it separates over a third of the rows,
and further values at one place are drawn in the same line. Nudging them to the next double was considered, but uPlot takes equal places as they are.

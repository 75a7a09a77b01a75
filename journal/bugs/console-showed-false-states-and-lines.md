# The console showed false states and lines

**Found by** an independent tester (a model), in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| A cancelled DROP was "failed", though it took effect | A cancel ends the wait, and not the change | Its error in `system.queries` ends in `(outcome unknown)`, which the console shows as its state. A new value of `state` would have looked like a running statement to earlier nodes and programs |
| An ERASE's token had every stage ticked | `/v1/progress` knew only stages with watermarks | It lists `erased` for a cut that has an ERASE |
| A click on Cancel hit another statement | Each redraw made all rows anew, in a new order | While the list has the pointer or the focus, its rows and buttons stay in place |
| A line ran from one meter to another | The chart guessed from repeats whether numbers name lines | It does not guess. The user ticks such columns, and points are not joined while rows share a time |
| Rows of one time had an axis from 1970 to 2069 | uPlot's default range | Five minutes either side |
| An earlier write's token and "has just been run" stayed; charts left out large results, NaN and infinity in silence | Nothing cleared them, or said so | They are cleared, and the chart has a note |

**Cost.** A chart by a numeric ID takes one click.

**Tests.** One for each row, in `test_console.py`.

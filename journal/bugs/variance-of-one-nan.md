# `var_pop` of one NaN or infinity was NaN

**Found by** an independent tester (a model), as a lead.

**How it showed.** `var_pop` and `stddev_pop` of a group whose only value is NaN or infinite gave NaN. DuckDB gives 0.

**Cause.** The merge measures each part's mean from the largest part's, and such a mean's distance from itself is NaN.

**Fix.** A group of one value has no spread. Only the last step changed, so views' stored states serve as they are.

**Cost.** None.

**Test.** `tricky-queries.sql`, under "One value has no spread".

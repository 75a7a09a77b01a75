# polars found no rows under a filter on a wide decimal

Manifests listed a DECIMAL of over 18 digits with a null count and no bounds. Iceberg allows that, but polars 1.44.2 then skips the file. Of 14 columns of
every type, only that one was affected; doubles, booleans and blobs have no bounds either, and are read rightly.

The type's own range as bounds would have needed no change to the writer and no rewrite of old files. But Spark answers `min` and `max` of a decimal from
the bounds, so they must be exact. The writer now computes them, and the rewrite of outdated files covers those of earlier releases.

The first test had a negative price, and polars failed on it: it reads the bound `f8a432eb` as 4,171,510,507. That is the specification's form, the fewest bytes of two's
complement, and narrow decimals always had it. Extending it to 16 bytes would probably suit polars, but departs from the specification for every other reader, so it was not tried.

A later check found that misreading to be silent when the wrong bound fits the column's digits: 13 of 81 filters on four wide columns gave wrong rows. A table that pyiceberg wrote does the same
(polars' issues 29449 and 29462). Its decoder does take 16 bytes rightly. The manual names the option that avoids it.

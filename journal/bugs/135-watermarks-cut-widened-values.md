# `follow` and watermarks' tokens gave narrowed values

**Found by** two independent testers (models), on histories of requests and on reads.

**How it showed.** Around `ALTER COLUMN ... TYPE`, `follow` gave `7.00` for `184467440737095523.16` and moved on. The durable watermark's token,
which billing is told to keep, gave that on every node for ever. An INTEGER that had become a BIGINT gave `INTERNAL`, and a new column was left out.

**Cause.** A watermark took its positions from the leaders and its schema version from the node that was asked, which may not have heard of the change.
Rows were then converted to the cut's types without a check, on the belief that a cut's rows always fit them.

**Fix.** Whoever supplies a position now supplies a version that covers it. Leaders read theirs after their figures, and the token takes the highest.
Cuts are joined only by `Cut.join`, which takes the highest positions and version and both sets of floors. That also mended two places that were found by reading:
`follow` raised its end to `since` without that cut's version, and a `stale_ok` cut was raised to the catalog's boundary without the catalog's.

The catalog turned out to be a poor source of versions: an `ALTER` reaches it just before the controller publishes it, so it can name a schema that no node can look up.
A cut is therefore not raised to a boundary of a later schema. Where it must be, for a partition that does not answer, the node asks the controller.

As a backstop, a value that does not fit is marked when it is decoded, and the read fails with `UNAVAILABLE` if that row lies in the cut. Failing in the decoder would be wrong, since
an old cut rightly reads merged pages that also hold later, wider rows. A new column cannot be noticed in this way.

**Cost.** Four bytes in a message. A faulty token that 0.3.0 gave out now gets `UNAVAILABLE` for as long as a value does not fit, where it gave a wrong one; take a new watermark.

**Tests.** `MissedAlterTest.noPathReadsARowUnderAnOlderSchema` (four widenings and an added column, by seven ways of reading, hot and durable), and `RowFilterTest.aValueThatDoesNotFitIsNeverCut`.


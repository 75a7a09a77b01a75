# A DELETE reached `resolved` before its rows were listed

**Found by** a reviewer (a model), by reading. A test showed it at the first try.

**How it showed.** A wait for `resolved` on a DELETE's token returned at once, and the next read had to find the deleted rows by itself. No answer was wrong.

**Cause.** Leaders compare only positions, and a DELETE moves none.

**Fix.** The resolver reports no positions while a DELETE is unlisted, and a wait or progress call whose token counts a DELETE also asks the resolver (`ResolvedDeletes`).
A count of DELETEs in the message would be plainer, but would change a frozen format. Letting each leader remember the answer is unsound, since it can hear of a DELETE before the resolver does.

**Cost.** Such a wait polls every 100 ms, and also waits for later DELETEs. The watermark's own token can still name a DELETE that is being listed; a read at it is exact.

**Test.** `TokenUsesTest.aDeleteIsResolvedOnlyOnceItsRowsAreListed`.

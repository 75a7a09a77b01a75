# `$1::numeric` made a number of `$1` everywhere

**Found by** an independent tester (a model), on this round's fixes to SQL.

**How it showed.** `VALUES ($1::text, $1::numeric)` stored `7` for the text `'007'`.

**Cause.** A fix of this round declared the whole parameter numeric if any one use had that cast.

**Fix.** It is declared so only if all uses have it. Otherwise the cast gets as many places as the text has.

**Cost, and what is left.** The translation of such a statement is not cached. Its column is still described as DECIMAL(18,3); a client that describes first was not tried.

**Tests.** `PostgresCastsTest`, and the tester's script holds. The tests were not run without the fix.

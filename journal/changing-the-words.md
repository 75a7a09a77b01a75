# Changing what a word is, and stemming

**Problem.** `モーター` did not find `モーター3台`, and `ガス` did not find `ｶﾞｽ`. The index and the scan agreed, and both were
wrong. Words were cut first and normalised afterwards. Unicode gives `ー` and the half-width voicing marks to no one script, so
they joined the digit after them, or became words of their own.

**The fix** respells compatibility forms before cutting, and keeps each character's origin for snippets. Normalising the whole
text with NFKC would have been shorter, but it loses those offsets and changes Latin text too: `m²` would stop being `m`. A test
goes through every such form in Unicode.

**Stored indexes** hold the old words.

| Option | Outcome |
|---|---|
| Mark each piece with its rules, and test the rows of old pieces | Not tried. It spares the backfill, but adds a second way to search and to merge, for good |
| **Put the rules' version in the storage ID** | Chosen. Views already do so when retention changes. The index backfills, reads test raw rows meanwhile, and the sweeper deletes the old pieces |

The price is one backfill of every index after the upgrade, also of those with only English in them.

**Stemming is an argument of `matches`** as well as an option of the index. If the index alone decided, creating or dropping one
would change a query's answer, and the answer at an old cut with it; and `matches` on a subquery's column would have to trace
that column to its table. Only English is offered, because accents are folded away before stemming, and other languages' rules
need them.

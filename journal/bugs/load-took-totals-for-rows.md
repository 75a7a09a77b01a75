# `load` took totals for rows

**Found by** an independent tester (a model), on file loading.

**How it showed.** With the columns `day,amount,item`, two `Subtotal` rows and a `Total` loaded in silence, and tripled the sum. So did `Total,$45`, a total of rounded parts, and subtotals behind pandas' index column.
`--footer-rows 0` turned off the search for subtotals too. A repeated large value was called a sum, by the tolerance of 0.1%.

**Cause.** [The rules](35-load-cannot-know-what-a-file-means.md) had each been narrowed to spare some ordinary file. A label counted only left of a bare number, or if it was its column's only one and came first or had support.

**Fix.** A word counts in any column, and an amount may have a currency or unit. The more a row says, the less its number must prove: a bare label need only be nearer to the sum than to the largest part, and nothing at all in the last row or beside a gap.
What every row has, such as a column that always says `sum`, marks none.

| Option | Verdict |
|---|---|
| Ask at every field that is just `Total` or the like | Plainest, but it stops each file with the department Somme or a filling station called Total |
| Ask at every word for total | Stops laboratory results and film titles |
| **Ask at such a field unless its row is plainly like the others** | Chosen |

| Generated files | Asked before | Asked now |
|---|---|---|
| 1,500 reports with totals, in any order of columns | 441 | 1,499 |
| 2,000 small orders, donations, laboratory results and readings | 4 | 5 |
| 500 lists of fuel, a sixth of it from Total | 0 | 104, nearly all for their last row |

**Cost.** Those questions, and about 15% more time to check a CSV file with three text columns, in one comparison on a busy machine.

**What is left.** Amid a file, a full row [under a word that the list lacks](load-took-unmarked-totals-for-rows.md) is data. One round sum beside an empty field other than the first counts as chance.

**Tests.** `FaithfulLoadTest.csvThatCouldLoseSomethingIsRefused`, `wantingTheLastRowDoesNotLetSubtotalsIn` and `aLargeValueThatComesAgainIsNoTotal`.

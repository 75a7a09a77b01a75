# `load` took totals under an unlisted word for rows

**Found by** an independent tester (a model), on [the last fix for totals](load-took-totals-for-rows.md).

**How it showed.** Subtotals labelled `Yhteensä` amid a file were loaded. So was a `Total` of rates among age groups, which is no sum.

**Cause.** Amid a file, only a listed word or an empty field made the load add rows up. A listed word in a full row needed a sum.

**Fix, in part.** A listed word always asks if every other row has a number or time in its column.

**A failed attempt.** One rule needed no words: exact sums of all rows since the last such sum, which have four digits between them and account for half of the rows. They had to be exact, since 9.99 and 19.99 nearly make 29.99.
It asked about 499 of 500 generated reports with such subtotals, and about no more of 2,000 generated files without.

But those files had random numbers, and real ones have steps. Before any release, another tester found that it refused readings by the quarter hour, since 0 + 15 + 30 = 45, and advised removing every fourth row.
Terms of 12, 24 and 36 months, quartiles, and orders of 19.99, 19.99 and 39.98 were refused too. The last have just the form of a subtotal, so the rule was removed.

**A second attempt failed too.** It asked if every row with some word held the exact sum of the rows since the last, weighing each sum in its addends' common step. It asked about all of 500 generated reports, and about none of 2,000 small ordinary files.
Another tester (a model) then showed that it refused a double-entry journal, where a credit is the sum of its debits, and sales with a daily payout. Those are data with just the form of subtotals, so numbers alone cannot tell them apart, and the rule was removed.

**What is left.** Amid a file, an unlisted word's total is data. So is a `Total` among other names that is far from the sum, which has the form of a filling station's row.

**Tests.** `FaithfulLoadTest.csvThatCouldLoseSomethingIsRefused` and `plainRowsThatAddUpAreNoTotals`. `expectedFailureSubtotalsUnderAnUnlistedWordAreLoaded` shows what is left.

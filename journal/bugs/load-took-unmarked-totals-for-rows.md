# `load` took totals under an unlisted word for rows

**Found by** an independent tester (a model), on [the last fix for totals](load-took-totals-for-rows.md).

**How it showed.** Subtotals labelled `Yhteensä` amid a file were loaded. So was a `Total` of rates among age groups, which is no sum.

**Cause.** Amid a file, only a listed word or an empty field made the load add rows up. A listed word in a full row needed a sum.

**Fix, in part.** A listed word always asks if every other row has a number or time in its column.

**A failed attempt.** One rule needed no words: exact sums of all rows since the last such sum, which have four digits between them and account for half of the rows. They had to be exact, since 9.99 and 19.99 nearly make 29.99.
It asked about 499 of 500 generated reports with such subtotals, and about no more of 2,000 generated files without.

But those files had random numbers, and real ones have steps. Before any release, another tester found that it refused readings by the quarter hour, since 0 + 15 + 30 = 45, and advised removing every fourth row.
Terms of 12, 24 and 36 months, quartiles, and orders of 19.99, 19.99 and 39.98 were refused too. The last have just the form of a subtotal, so the rule was removed.

**A second attempt.** `RepeatedSums` starts from the words of the first 20,000 fields. It asks if every row with some word holds the sum of the rows since the last, and those rows have no data of their own.
Each exact sum counts in its addends' greatest common step, and equal ones once, so steps of 15 or 12 weigh as little as 1 + 2. At least two must differ, with a product of 500 or more.

It asks about all of 500 generated reports, against none before, and about none of 2,000 small files of orders, counts and steps. No real files were at hand to try.

**Cost.** A long table whose rows are net, tax and gross is asked about, as it was under the word `Total`.

**What is left.** Under an unlisted word, these are still data: a single total, a few small or round ones, totals above their parts, and ones beside an average or an index. So is a `Total` among other names that is far from the sum, which has the form of a filling station's row.

**Tests.** `FaithfulLoadTest.csvThatCouldLoseSomethingIsRefused`, `subtotalsUnderAnUnlistedWordAreRefused` and `plainRowsThatAddUpAreNoTotals`. `expectedFailureOneSubtotalUnderAnUnlistedWordIsLoaded` shows what is left.

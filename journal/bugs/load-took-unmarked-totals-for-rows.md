# `load` took totals under an unlisted word for rows

**Found by** an independent tester (a model), on [the last fix for totals](load-took-totals-for-rows.md).

**How it showed.** Subtotals labelled `Yhteensä` amid a file were loaded. So was a `Total` of rates among age groups, which is no sum.

**Cause.** Amid a file, only a listed word or an empty field made the load add rows up. A listed word in a full row needed a sum.

**Fix.** One rule needs no words: exact sums of all rows since the last such sum, which have four digits between them and account for half of the rows. And a listed word always asks if every other row has a number or time in its column.

Of 500 generated reports with such subtotals it used to ask about none, and now about 499. Of 2,000 small files of orders, donations, readings and counts it asked about 3, and now about 3.

**A failed attempt.** With the usual allowance for rounding, it stopped 12 more lists of prices, since 9.99 and 19.99 nearly make 29.99.

**Cost.** The first 2,000 rows are added up once more. There are two more rules and none fewer, since each older one catches rounded or lone totals that these miss.

**What is left.** Amid a file, an unlisted word's total is data if it is rounded, or alone and short. So is a `Total` among other names that is far from the sum, which has the form of a filling station's row.

**Tests.** `FaithfulLoadTest.csvThatCouldLoseSomethingIsRefused` and `csvIsReadAsItIsMeant`.

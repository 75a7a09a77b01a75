# A quote and an inch mark swallowed the rows between them

**Problem.** Tab-separated exports seldom quote. One note began with `"`, and 999 lines later another ended with `5"`. That is also a valid quoted field,
so `load` wrote 2 rows of 1,001 and said nothing.

| Option | Why not |
|---|---|
| Never honour quotes between tabs | Spreadsheets and pandas do quote there |
| Ask at every field of several lines | It stops valid CSV with addresses or notes |
| Ask if the lines have the header's width | Right for tabs and bars. With commas it stops `1,"Elm St¶Leeds, UK"` |
| **The same, but with commas and semicolons a number or time must line up too** | Chosen, with `--quotes` for the answer |

In a file of one column any line could be a row, so the load names those lines and goes on.

That rule still stopped `1,"Flat 4¶12, Rue Haute"`, and missed files of nothing but text. Prose has a space after its commas, so such a line is no row, unless the whole file is spaced.
Where the first line has no number to line up, three lines of the header's width are enough. Quotes that join just two lines of such a file were read by the standard, [which lost a row](load-joined-two-rows.md).

**Test.** `FaithfulLoadTest.csvThatCouldLoseSomethingIsRefused`.

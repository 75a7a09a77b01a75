# `BST` in a cast meant Bangladesh, and text could become a DECIMAL unguarded

**Found by** reviewers (models), from the known issues and the journal.

**How it showed.** In DuckDB's dialect, `'2027-07-05 11:00:00 BST'` became 05:00 UTC in a cast, a comparison and an INSERT. `INSERT ... SELECT` did so on the PostgreSQL port too. Text that becomes a DECIMAL had been guarded in six fixes, form by form.

**Cause.** DuckDB's abbreviations are those of old Java. The bound plan was asked about DECIMALs only for four forms of FROM.

**Fix.** `TextCasts` judges the bound plan of each statement that may have both text and a DECIMAL. It refuses any conversion that no guard stands before, whatever its form, and any constant with an ambiguous abbreviation that becomes an instant.
`AmbiguousZones` fails a row's text in a cast, an equality, `strptime`, a function's zone and an INSERT. The abbreviations are BST, AST, NST, IST, SST, ACT, ART and ECT.

The ruling was to delete the guards by form. Only the search for the four forms went. The rest turn statements that 0.6.0 documented, such as `(doc -> 'volts') > 229.5`, into right answers, and stored views need them. Without them the judge would refuse those. A form that they miss is now refused, and no longer wrong.

A materialized view from before feature level 8 keeps its meaning, and so has neither.

**Cost.** One more binding when such a statement is planned, and a regular expression for each text that becomes an instant.

**Test.** `DuckDbFaultsTest.aRareFormIsRefusedWithAnotherThatIsRight`.

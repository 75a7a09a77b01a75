# Fixes to the rewrites of SQL broke other statements

**Found by** an independent tester (a model), who compared the fixes with 0.6.0 and PostgreSQL. No release had the first five.

**How it showed.** All but the last are on the PostgreSQL port.

1. A branch of a CASE with a long IN lost the digits of a quotient, so a DELETE took extra rows. Within `coalesce`, such a CASE failed on rows that never reached it.
2. `WHERE code ~ '^[0-9]+$' AND code::int IN (...) GROUP BY code::int` failed on `'n/a'`. So did every read of such a materialized view from 0.6.0.
3. `'0.1' IN (real_col, 0.2)` was false for 0.1.
4. `real_col IN ($1, $1)` missed its rows.
5. `avg(kw / sqrt(kw * kw + kvar * kvar))` took five times as long as in 0.6.0, on a busy machine.
6. `BST` was still Bangladesh in most formats of `strptime`, and as a zone from a column.

**Cause and fix.**

1. The new guard for branches rebuilt a term without its digits, and copied earlier conditions to where every row computes them. It had only mended a needless error, so it is deleted.
2. The guard left alone whatever was spelled like a key of any GROUP BY in the statement. Now that holds only in the key's own block, and not in its WHERE or within another key. An IN's left side is guarded even if it is a key. A view from before feature level 8 has the guards of 0.6.0.
3. The string became one type before the comparisons were taken apart. It now stays a string, and takes each operand's type in turn. That mends BETWEEN too. A first try handled only strings that had become exact numbers, and missed those that had become floats.
4. A repeated first parameter is the mark of an unrolled array. The mark became four copies, which was only a rarer form, and [has been replaced](list-was-taken-for-an-array.md). A function as the mark would be unknown to nodes of 0.6.0.
5. The limit on a formula's quick test was chosen for materialized views. Other statements now have 500 nodes, and no longer 120.
6. The pattern needed a time with a colon just before the abbreviation. In `strptime` and in a function's zone it now counts anywhere.

The seeded comparison had missed them. It draws no `real`, no quotient with endless digits, and no WHERE beside its computed keys.

**What stays.** `CASE WHEN n <> 0 THEN 12 / n IN (SELECT ...) END` fails on a zero, as in 0.6.0. It has a test that expects the failure.

**Cost.** A regular expression for each row whose zone is a column. The seeded comparison no longer draws a CASE as the guard of an IN.

**Tests.** In `test_random_rewrites.py`: `test_a_list_changes_nothing_around_it`, `test_a_view_guards_the_list_of_its_key` and `test_a_repeated_parameter_is_no_array`. Also `TranslatorTest.aShortFormulaOfFloatsIsTestedOnce` and `DuckDbFaultsTest.aRareFormIsRefusedWithAnotherThatIsRight`.

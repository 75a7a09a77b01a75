# Numbers in a DataFrame's column of times were stored as times of 1970

**Found by** an independent tester (a model), on the clients.

**How it showed.** A column held a `datetime` and also 46392.5, as from a spreadsheet cell without a date format. The write was acknowledged, and stored 46 ms after the start of 1970. As dicts, the same rows were refused.

**Cause.** Arrow infers a column's type from its first value, and takes a later number for a count of that type's unit.

**Fix.** The client refuses such a column with `INVALID_ROW`, before anything is sent. The first fix knew only Python's `int` and `float`, and another tester got a `Decimal` and NumPy's numbers through.

**Cost.** One more pass over each column of Python's own dates or times.

**Test.** `test_a_number_among_times_is_refused` fails without the fix.

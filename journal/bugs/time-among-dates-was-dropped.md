# A `datetime` among a DataFrame's dates lost its time of day

**Found by** an independent tester (a model), as a lead from reading the clients.

**How it showed.** It was stored as its day, in a DATE or a TIMESTAMP column.

**Cause.** Arrow infers the column's type from its first value, and cuts the others to fit.

**Fix.** Such a column is sent as times, which a DATE column refuses. One whose times are all midnight stays dates.

**Cost.** Columns of dates are looked through once.

**Tests.** `test_a_time_among_dates_keeps_its_time_of_day`.

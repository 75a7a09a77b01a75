# The billing example lost fractions of a cent, and readings whose tariff came late

**Found by** reading `examples/billing.py`; the late tariff by an independent tester (a model).

**How it showed.** A meter's bills need not add up to its rounded total. A reading that had no tariff at one bill was never billed.

**Cause.** Each bill was rounded alone. And it took the changes of only one side of a join: the join left the reading out, and the cut passed it.

**Fix.** A bill carries each meter's exact total, and charges the difference of two rounded totals. It adds the changes of the tariffs, and takes out once what changed on both sides.
Joining the changed tariffs to the readings at the last bill's cut would save that third query, but an ERASE or retention can expire that cut.

**Cost.** A bill after a change of tariffs reads all readings.

**Test.** `test_examples.py::test_bills_add_up_to_the_rounded_total_however_late_readings_and_tariffs_come`.

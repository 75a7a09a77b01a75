# Python stored a generator's last row for all

**Found by** an independent tester (a model), on the clients.

**How it showed.** A generator filled one dict for each of three rows. The last was stored three times.

**Cause.** The client made a list of the dicts before it read any.

**Fix.** Each is copied as it comes.

**Cost.** A shallow copy of each dict, for the time of the write.

**Test.** `test_a_generator_may_use_one_dict_for_all_its_rows`.

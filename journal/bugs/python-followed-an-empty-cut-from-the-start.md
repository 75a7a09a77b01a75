# Python's `follow(since="")` gave every row again

**Found by** an independent tester (a model), on the clients.

**How it showed.** A follower that was given an empty cut, as from a file cut short by a crash, began at the table's first row.

**Cause.** The client took any false value for no cut.

**Fix.** Only `None` or an empty list means that. An empty text goes to the node, which says `INVALID_TOKEN`.

**Cost.** A program that starts with `""` must pass `None`.

**Test.** `test_an_empty_cut_does_not_send_a_follower_back_to_the_first_row`.

# A forked Python process got another's answers

**Found by** an independent tester (a model), on the clients.

**How it showed.** In a `multiprocessing.Pool`, 184 of 200 lookups got another meter's rows, and refused writes returned an `Ack`.

**Cause.** The workers inherited the client's idle connection.

**Fix.** A client has a pool of connections for the process that uses it.

**Cost.** None to speak of.

**Test.** `test_a_forked_process_has_its_own_connections`.

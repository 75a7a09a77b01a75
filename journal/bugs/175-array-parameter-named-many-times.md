# An array parameter that was named many times ended the node

**Found by.** An independent tester (a model), on limits and guards.

**How it showed.** `SELECT $1,$1,...` 3,000 times, with an array of 50,000 numbers, ran a node out of heap.

**Cause.** `Unrolled` wrote the array out for each mention, and the statement's length was checked afterwards.

**Fix.** The length is checked as the text grows, and before the statement is cut into words. On the PostgreSQL port, a Bind's arrays are refused while they are parsed once they pass 200,000 elements, which no statement could name. An unrolled statement counts against the node's memory while it waits, and waits for the parser only until its deadline.

**Cost.** None: such statements were too long to run anyway.

**Test.** `HeavyRequestsTest.heavyRequestsAtOnceAreCarriedOutOrRefusedAndLeaveNothingHeld`. The limit on Bind has no test.

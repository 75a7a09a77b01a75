# A long pipeline of writes lost its answers

**Found by.** An independent tester (a model), on limits and guards.

**How it showed.** Of 300 writes sent at once on one connection, 129 were carried out and one was answered.

**Cause.** Turning reads off did not stop the decoding of what had been read, and Netty's codec closes at a depth of 128.

**Fix.** What follows an open request stays as bytes until that is answered, so the queue of requests is gone. That also ends a lead of the same tester: bodies behind an open stream held their budget with no time limit. A body is now copied into one buffer, since each small chunk used to keep an object and a whole read buffer.

**Cost.** One more copy of each body. A pipelined body is not read ahead. Requests that had not begun when the connection closed are not carried out.

**Test.** `StalledClientsTest.aLongPipelineGetsEveryAnswer`.

# An offset's token could be an earlier topic's

**Found by** a reviewer (a model) of the manual, which had it as a limit.

**How it showed.** After a topic was made again, and until a sink noticed, an offset without `topic_id` got the old topic's token. A query with it lacked the record.

**Cause.** Only the sink can ask Kafka, and the nodes took its silence for a yes.

| Option | Verdict |
|---|---|
| Require `topic_id` | Exact, but breaks every caller, and Kafka's producers are not told the ID |
| A heartbeat of the sink | Only narrows the window, and writes to idle tables for ever |
| **Ask the sink, through a producer's generation** | Chosen |

**Fix.** The node raises the generation of `kafka-current:TOPIC_ID` to an odd number. A sink that sees that asks the brokers, and raises it again if the topic is the same. A call that finds a question open waits for the next, since the brokers may have answered that one already.
Callers share questions, so a flood of them writes no more than the sink answers.

**Cost.** Such a call needs a running sink, and waits for one or two of its looks, which come every 200 ms for each topic of a task. Each question is two small records in the log.

An independent tester (a model) showed that a running sink of the last release never answers. Its bookmarks can be told by their lack of an epoch, but to trust them would bring the wrong token back. So the call is refused, and its error names the upgrade.

**Tests.** `test_kafka.py` for the nodes, and `SinkTaskTest.aQuestionAboutTheTopicIsAnsweredOnlyWhileThatHasItsName`.

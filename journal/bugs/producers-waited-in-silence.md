# Under a surge, producers waited for a minute and were told nothing

**Found by** an independent tester (a model), on 15 one-core nodes at six times their usual load. 0.6.0 has it.

**How it showed.** Acknowledgments took 50 to 80 s while leaders answered in 0.5 s. About one write in a thousand was refused, so `retryAfter()` stayed at zero. In the heaviest run, batches failed after two minutes.

**Cause.** Three things, of which the report had the first.

- The Java producer halved its window, down to one batch, whenever an answer was 100 ms late.
- The leader did the same with its own window, at 10 ms. It took its threads' waits for a core for a queue. The report said that leaders had no queue; their metrics showed 1 to 2 MB, behind the smallest window.
- Rows waited in the client, where nothing gave a hint.

**Fix.** Both windows tell such delays from a queue of their own making. `retryAfter()` is above zero while the oldest batch is over a second late. A full buffer no longer stops producers that hold little.
[The window's entry](../client-write-window.md#under-a-surge) has the options and the figures.

**What it does not do.** A caller that ignores `retryAfter()`, and sends more than the cluster takes, still waits for as long as its backlog lasts. A shorter `deliveryTimeout` turns that into an error with a hint.

**Cost.** A small producer may have a second's worth of batches at a full leader, and a client's buffer may be passed by an eighth. A leader that has just been late is doubted after up to 2 s of silence, in place of 200 ms, so a freeze under overload is noticed later.
On a log that is very slow, a quiet write can wait about three times as long behind a flood (90 against 280 ms in a model).

**Test.** `InFlightLimitTest.aLeaderThatOthersHaveMadeLateStillGetsASmallProducersWholeWindow`, `WriteWindowTest.aLogThatWaitsForItsCoreIsGivenLargerRounds`, and in `ProducerTest`, `aProducerThatIsBehindAsksForAPause...` and `aBulkProducerThatHasFilledTheBufferStopsNoSmallOne`. Each fails with its rule taken out.

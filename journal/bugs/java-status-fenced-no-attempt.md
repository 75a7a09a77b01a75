# Java's `status(id, sequence, 0)` said `not_written` of a batch that could still land

## Found by

A developer (a model), reading the status calls. 0.3.0 has it too.

## How it showed

In a test, a producer stopped with the outcome `UNKNOWN`. The call said `not_written`, and the delayed attempt was then written.

## Cause

A producer does not tell its generation, so callers pass 0, and no producer has that one. The call fenced nothing.

## Fix

The client remembers which batches its stopped producers left unknown, until the ID is opened again. For those, 0 stands for that producer's generation, holder and incarnation. So the answer is final, and no other holder's batch changes it.

## What failed or was guessed wrong

Fencing whoever holds the ID would stop producers that another program only watches, which 0.3.0 allows. Answering about generation 0 alone [denied written batches](status-of-an-earlier-generation.md).
So from another client the call is still about whichever batch has the sequence at that moment. `status(id, sequence)` and opening the producer fence its holder from anywhere.

## Cost

One small entry for each ID whose producer stopped in doubt.

## Test

`ProducerTest.aStatusUnderGenerationZeroSettlesForGoodWhatAProducerLeftUnknown`.

## Later: the same call said `written` once the ID was opened again

**Found by** an independent tester (a model), on running nodes. Opening the ID made the client forget its doubts, so the call fell back to "whichever batch has the sequence", which was the next producer's. A second producer in doubt also replaced the first one's entry.

**Fix.** The client keeps an entry for each producer that stopped in doubt, for as long as it lives. `Producer.status` asks under that producer's own generation, so it needs no entry and is never ambiguous.

If two producers left one sequence unknown, `status(id, sequence, 0)` cannot know which batch is meant. It asks about both, and fails if the answers differ.
Taking the later one once the earlier had been asked about would have kept more programs working. But a caller may ask twice, and would then hear `written` of rows that are not there.
Forgetting old entries has the same fault, so there is no cap: an entry takes about 100 bytes, and comes only after a delivery timeout and a failed status call.

Python has no such call. Its `settle` is a method of the producer, and changes its generation only after a `not_written` for its own fence.

**Tests.** `ProducerTest.aBatchThatWasLeftUnknownIsNotTakenForThatOfALaterProducer` and `twoProducersThatLeftOneSequenceUnknownAreEachAskedForTheirOwn`.

Reading Python for this showed that `settle` could stay `unknown` for ever. It first resent accepted batches, which fails for good if their leader has lost them and the ID is another's.
It now asks first, since a written batch proves those before it, and reports the loss afterwards. `test_holders.py` has the scene.

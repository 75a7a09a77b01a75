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

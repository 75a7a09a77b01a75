# After a restore, the status of another holder's batch was `unknown`

**Found by** a reviewer (a model), comparing the guarantees with the log's page.

**How it showed.** A holder asked about a batch that the ID had when it was opened, and heard `written`. After a restore the same call got `FENCED` with the outcome `unknown`.

**Cause.** Any other holder's tenure that was not of the call's own incarnation was taken for one that may have got the caller's generation again. That cannot be true of an earlier one.

**Fix.** If this cluster went on from the call's incarnation, an earlier batch was there all along, and is `written`. If the call names another cluster's, none of its attempts landed here, and the batch is `not_written`.

**Cost.** None.

**What is left.** Release 0.4.0 dated no tenure, and generation 0 has none before the first restore, so the two look alike. Such a batch stays `unknown` to a holder of a later generation once a backup of a never-restored cluster has been restored. The numbers then leap, and do not rule out a restore by 0.4.0 in between. Without such a restore, the holder had no attempt under that sequence, so no write stays uncertain.

**Tests.** `HoldersTest.aBatchThatAHolderInheritedStaysWrittenAfterARestore`, and the one after it.

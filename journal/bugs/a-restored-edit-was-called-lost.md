# An edit that a restore had finished was called lost

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A backup met an edit that was pending and had taken its sequence. The restored cluster committed it, but gave its token `POSITION_LOST` and advised to run the statement again.

**Cause.** The edit was noted as one of the history that finished it. Its token names the history that proposed it.

**Fix.** After a restore, it is noted under the history that wrote its record, since the record decided it. The log tells which that is.

**Cost.** One more call to the log for such an edit. A token that 0.6.0 has already called lost in this way stays lost.

**Test.** `EditCommitterTest`, whose restores now fork the history, checks each acknowledged edit that has survived.

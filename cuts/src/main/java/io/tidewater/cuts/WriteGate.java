package io.tidewater.cuts;

import io.tidewater.core.protocol.WriteAck;
import io.tidewater.core.protocol.WriteRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Stands before a leader's logs, and refuses rows that must wait. */
public interface WriteGate {
    /** Passes a write to the log. One that must wait can still be found to be a retry. */
    CompletableFuture<WriteAck> append(WriteRequest request, Function<WriteRequest, CompletableFuture<WriteAck>> log);
}

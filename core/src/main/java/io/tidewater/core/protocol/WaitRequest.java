package io.tidewater.core.protocol;

import static java.util.Objects.requireNonNull;

import io.tidewater.core.Token;
import java.util.List;

/** Waits until a stage has passed every position in the tokens. */
public record WaitRequest(List<Token> tokens, String stage, int timeoutMillis) {
    public WaitRequest {
        tokens = List.copyOf(tokens);
        requireNonNull(stage, "stage");
    }
}

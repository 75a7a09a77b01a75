package io.tidewater.core.protocol;

import io.tidewater.core.Token;
import java.util.List;

/** Waits until a stage has passed every position in the tokens. */
public record WaitRequest(List<Token> tokens, String stage, int timeoutMillis) {}

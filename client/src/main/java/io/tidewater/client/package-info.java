/**
 * The Java client. Start at {@link io.tidewater.client.TidewaterClient}.
 *
 * <p>A {@code Producer} collects rows on its callers' threads. One event loop owns everything after that: {@code
 * SendWindow} decides what to send and when, and {@code Sender} carries it out. Reads go through a {@code
 * ReadLoop}, and all other calls through {@code Nodes}, to whichever node is answering.
 */
package io.tidewater.client;

package io.tidewater.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import picocli.CommandLine.Option;

/** The options by which a read from an earlier cut goes on without the rows that have been removed since. */
final class RemovedRowOptions {
    @Option(names = "--without-erased", description = "Read on without the rows that an ERASE has removed.")
    private boolean withoutErased;

    @Option(names = "--without-expired", description = "Read on without the rows that retention has removed.")
    private boolean withoutExpired;

    /** Nodes of earlier releases refuse an option that they do not know, so only those that are on are sent. */
    void addTo(ObjectNode request) {
        if (withoutErased) {
            request.put("without_erased", true);
        }
        if (withoutExpired) {
            request.put("without_expired", true);
        }
    }
}

package io.tidewater.sim;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidewater.control.store.ClusterRecord;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.wire.Records;
import io.tidewater.log.sim.Scheduler;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.BiConsumer;

/** The store of a {@link RestoreSimulation}. Requests for the cluster's record fail, lose their replies and land late. */
final class SharedStore extends MemoryObjectStore {
    static final int MAX_LATE_MILLIS = 3_000;

    private static final String RECORD = "cluster/record.json";
    private static final ObjectMapper JSON = Records.configure(new ObjectMapper());

    double faultRate;
    /** The site whose step is running. */
    Site caller;

    private final Scheduler scheduler;
    private final BiConsumer<Site, ClusterRecord> onRestore;
    private ClusterRecord record = ClusterRecord.NONE;

    /** {@code onRestore} hears who has raised the incarnation, and from which record. */
    SharedStore(Scheduler scheduler, BiConsumer<Site, ClusterRecord> onRestore) {
        this.scheduler = scheduler;
        this.onRestore = onRestore;
    }

    ClusterRecord record() {
        return record;
    }

    @Override
    public synchronized Optional<Versioned> get(String key, Deadline deadline) {
        if (key.equals(RECORD) && scheduler.chance(faultRate)) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The request was lost");
        }
        return super.get(key, deadline);
    }

    @Override
    public synchronized Optional<String> putIf(String key, byte[] bytes, String etag, Deadline deadline) {
        if (!key.equals(RECORD)) {
            return super.putIf(key, bytes, etag, deadline);
        }
        Site by = caller;
        if (scheduler.chance(faultRate)) {
            by.noteTrouble();
            scheduler.after(scheduler.between(1, MAX_LATE_MILLIS), () -> replace(by, bytes, etag, deadline));
            return Optional.empty();
        }
        return replace(by, bytes, etag, deadline).filter(_ -> !scheduler.chance(faultRate));
    }

    private Optional<String> replace(Site by, byte[] bytes, String etag, Deadline deadline) {
        Optional<String> taken = super.putIf(RECORD, bytes, etag, deadline);
        if (taken.isPresent()) {
            ClusterRecord before = record;
            try {
                record = JSON.readValue(bytes, ClusterRecord.class);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            scheduler.trace("record", record, record.voters(), record.claim());
            if (before.incarnation() != 0 && record.incarnation() != before.incarnation()) {
                onRestore.accept(by, before);
            }
        }
        return taken;
    }
}

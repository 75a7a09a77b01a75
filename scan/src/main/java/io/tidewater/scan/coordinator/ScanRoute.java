package io.tidewater.scan.coordinator;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.task.Job;
import io.tidewater.scan.task.RollupQuestion;
import io.tidewater.scan.task.ScanProtocol;
import io.tidewater.scan.task.ScanProtocol.StoredFile;
import io.tidewater.scan.trip.Errand;
import io.tidewater.scan.trip.Route;
import io.tidewater.scan.trip.Terms;
import io.tidewater.scan.trip.TripProtocol;
import io.tidewater.scan.trip.TripProtocol.Order;
import io.tidewater.scan.worker.Worker;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.node.GroupMethod;
import io.tidewater.spi.table.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Takes lookups and small rollups on trips. Their basis is a catalog version, or the last answer to the same rollup. */
public final class ScanRoute implements Route<Job, StoredFile> {
    private static final int MAX_FILES = 4_096;
    private static final int MAX_FILES_OF_NODE = 256;

    /** What one thread reads in full in about a tenth of a second. Other tasks are better shared out. */
    private static final long MAX_BYTES_OF_NODE = 128 << 20;

    private static final long PIN_MILLIS = 1_000;

    private final GroupMethod<Order<Job>, TripProtocol.Stop<StoredFile>, TripProtocol.Answer> method =
            TripProtocol.method(403, "scan.trip", Job.class, ScanProtocol.FILES);
    private final String self;
    private final Cluster cluster;
    private final Catalog catalog;
    private final RepeatedRollups rollups;
    private final Worker worker;

    public ScanRoute(String self, Cluster cluster, Catalog catalog, RepeatedRollups rollups, Worker worker) {
        this.self = self;
        this.cluster = cluster;
        this.catalog = catalog;
        this.rollups = rollups;
        this.worker = worker;
    }

    /** Null unless Java can do all that the request asks. Its cut has no positions yet. */
    public @Nullable Errand<Job, StoredFile> errand(TableDefinition table, ScanRequest request) {
        Job job = Job.inJava(table, request);
        return job == null
                ? null
                : new Errand<>(this, request.cut(), job.with(List.of()), new Terms(job.filters()), isRepeatable(job));
    }

    private static boolean isRepeatable(Job job) {
        return job.rollup() != null && job.key() == null;
    }

    @Override
    public boolean scans(Job shape) {
        return shape.key() == null;
    }

    @Override
    public GroupMethod<Order<Job>, TripProtocol.Stop<StoredFile>, TripProtocol.Answer> method() {
        return method;
    }

    @Override
    public @Nullable Basis<StoredFile> basisFor(Errand<Job, StoredFile> first) {
        Job job = first.shape().with(first.terms().filters());
        RollupQuestion question =
                isRepeatable(job) ? RollupQuestion.of(job, Objects.requireNonNull(job.rollup())) : null;
        RollupQuestion.Answer earlier = question == null ? null : rollups.earlier(question);
        if (question != null && earlier != null) {
            int partitionCount =
                    cluster.state().table(job.tableId()).assignments().size();
            return new EarlierAnswer(question, earlier, partitionCount);
        }
        CompletableFuture<TableVersion> pinned = catalog.pin(job.tableId(), Deadline.afterMillis(PIN_MILLIS));
        if (pinned.state() == Future.State.SUCCESS
                && pinned.resultNow().floors().equals(first.open().floors())) {
            return new Files(pinned.resultNow(), job.key() != null, question);
        }
        pinned.thenAccept(TableVersion::close);
        return null;
    }

    @Override
    public @Nullable List<ColumnBatch> read(
            Order<Job> order, Terms terms, PositionRanges fresh, List<StoredFile> stored, Deadline deadline) {
        return worker.readAtOnce(order.shape().with(terms.filters()), fresh, stored, order.fetches(), deadline);
    }

    private final class Files implements Basis<StoredFile> {
        private final TableVersion version;
        private final boolean isLookup;
        private final @Nullable RollupQuestion question;

        // Reads that share a trip mostly want the same files.
        private List<DataFile> lastFiles = List.of();
        private @Nullable Map<String, List<StoredFile>> lastAssigned = Map.of();

        Files(TableVersion version, boolean isLookup, @Nullable RollupQuestion question) {
            this.version = version;
            this.isLookup = isLookup;
            this.question = question;
        }

        @Override
        public long[] positions() {
            return version.boundary();
        }

        @Override
        public long version() {
            return version.version();
        }

        @Override
        public boolean hasStandIns() {
            return true;
        }

        @Override
        public @Nullable Map<String, List<StoredFile>> storedFor(Terms terms) {
            List<DataFile> files = version.filesAtHand(terms.filters(), MAX_FILES);
            if (files == null) {
                return null;
            }
            if (!files.equals(lastFiles)) {
                lastFiles = files;
                lastAssigned = assign(files);
            }
            return lastAssigned;
        }

        private @Nullable Map<String, List<StoredFile>> assign(List<DataFile> files) {
            Map<String, List<StoredFile>> assigned = new HashMap<>();
            List<FilePart> whole = files.stream().map(FilePart::whole).toList();
            for (var share : ReadPlanner.assignFiles(whole, cluster.state().members(), Set.of(), self)
                    .entrySet()) {
                List<FilePart> parts = share.getValue();
                if (parts.size() > MAX_FILES_OF_NODE
                        || (!isLookup
                                && parts.stream().mapToLong(FilePart::bytes).sum() > MAX_BYTES_OF_NODE)) {
                    return null;
                }
                assigned.put(
                        share.getKey(), parts.stream().map(FilePart::toStored).toList());
            }
            return assigned;
        }

        @Override
        public List<ColumnBatch> complete(Cut cut, List<ColumnBatch> rows) {
            return question == null ? rows : rollups.remember(question, PositionRanges.upTo(cut.positions()), rows);
        }

        @Override
        public void close() {
            version.close();
        }
    }

    private final class EarlierAnswer implements Basis<StoredFile> {
        private final RollupQuestion question;
        private final RollupQuestion.Answer earlier;
        private final long[] positions;

        EarlierAnswer(RollupQuestion question, RollupQuestion.Answer earlier, int partitionCount) {
            this.question = question;
            this.earlier = earlier;
            this.positions = new long[partitionCount];
            earlier.ranges().advance(positions);
        }

        @Override
        public long[] positions() {
            return positions;
        }

        @Override
        public long version() {
            return 0;
        }

        @Override
        public boolean hasStandIns() {
            return true;
        }

        @Override
        public Map<String, List<StoredFile>> storedFor(Terms terms) {
            return Map.of();
        }

        @Override
        public @Nullable List<ColumnBatch> complete(Cut cut, List<ColumnBatch> rows) {
            PositionRanges all = PositionRanges.upTo(cut.positions());
            if (!earlier.isPartOf(all)) {
                return null;
            }
            List<ColumnBatch> whole = new ArrayList<>(question.rowsFrom(earlier));
            whole.addAll(rows);
            return rollups.remember(question, all, whole);
        }
    }
}

package io.tidewater.scan.coordinator;

import io.tidewater.core.Cut;
import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.wire.Codec;
import io.tidewater.scan.ScanRequest;
import io.tidewater.scan.batch.BatchProtocol;
import io.tidewater.scan.batch.BatchProtocol.Request;
import io.tidewater.scan.batch.BatchProtocol.Response;
import io.tidewater.scan.batch.BatchProtocol.Result;
import io.tidewater.scan.batch.BatchProtocol.Rows;
import io.tidewater.scan.batch.BatchProtocol.Skipped;
import io.tidewater.scan.batch.BatchProtocol.Task;
import io.tidewater.scan.batch.BatchProtocol.Work;
import io.tidewater.scan.batch.ReadParameters;
import io.tidewater.scan.batch.ReadRequest;
import io.tidewater.scan.batch.ReadSource;
import io.tidewater.scan.batch.ReadSource.BaseSnapshot;
import io.tidewater.scan.task.RollupCacheKey;
import io.tidewater.scan.task.ScanProtocol;
import io.tidewater.scan.task.ScanProtocol.StoredFile;
import io.tidewater.scan.task.ScanSpec;
import io.tidewater.scan.worker.ScanWorker;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.lake.Catalog;
import io.tidewater.spi.lake.DataFile;
import io.tidewater.spi.lake.KeyPlaces;
import io.tidewater.spi.lake.TableVersion;
import io.tidewater.spi.node.Codecs;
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
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Lets lookups and small rollups of a table run in batches. Their base snapshot is a catalog version, or the last answer to the same rollup. */
public final class ScanSource implements ReadSource<ScanSpec, DataFile> {
    private static final int MAX_FILES = 4_096;
    private static final int MAX_FILES_OF_NODE = 256;

    /** What one thread reads in full in about a tenth of a second. Other tasks are better shared out. */
    private static final long MAX_BYTES_OF_NODE = 128 << 20;

    /** Rollups whose starts lie this close share a batch, so a short window never pays for a far longer one. */
    private static final long BUCKETS_OF_WINDOW = 64;

    private static final long PIN_MILLIS = 1_000;

    /** A file's level, writer and bounds only decide who reads it, so they are not sent. */
    private static final Codec<List<DataFile>> FILES = Codecs.listOf(Codecs.of(
            (file, out) -> {
                Codecs.TEXT.encode(file.key(), out);
                out.writeLong(file.sizeBytes()).writeLong(file.rowCount());
            },
            in -> new DataFile(Codecs.TEXT.decode(in), in.readLong(), in.readLong(), 0, "", List.of())));

    private final GroupMethod<Request<ScanSpec>, Task<DataFile>, Response> method =
            BatchProtocol.method(403, "scan.batch", ScanSpec.class, FILES);
    private final String self;
    private final Cluster cluster;
    private final Catalog catalog;
    private final RepeatedRollups rollups;
    private final ScanWorker worker;
    private final HotFiles hotFiles;

    public ScanSource(String self, Cluster cluster, Catalog catalog, RepeatedRollups rollups, ScanWorker worker) {
        this.self = self;
        this.cluster = cluster;
        this.catalog = catalog;
        this.rollups = rollups;
        this.worker = worker;
        this.hotFiles =
                new HotFiles(self, file -> worker.fetchWhole(file.key(), file.sizeBytes()), Deadline.nowMillis());
    }

    /** Null unless Java can do all that the request asks. Its cut has no positions yet. */
    public @Nullable ReadRequest<ScanSpec, DataFile> request(TableDefinition table, ScanRequest request) {
        ScanSpec job = ScanSpec.inJava(table, request);
        ReadRequest.Remainder remainder = (cut, ranges, deadline) -> rollups.scan(
                new ScanRequest(cut, ranges, request.columns(), request.filters(), request.fragment()), deadline);
        return job == null
                ? null
                : new ReadRequest<>(
                        this,
                        request.cut(),
                        job.with(List.of()),
                        new ReadParameters(job.filters()),
                        isRepeatable(job) ? windowOf(job) : null,
                        remainder);
    }

    /** In a backlog, each second's reads of the last seconds have another start. One batch for each would never catch up. */
    private static ReadRequest.Window windowOf(ScanSpec job) {
        RollupCacheKey question = questionOf(job);
        int sliding = question.shape().sliding();
        long step =
                sliding < 0 ? 1 : question.shape().rollup().keys().get(sliding).step();
        return new ReadRequest.Window(
                List.of(question.shape(), Math.floorDiv(question.lower() / step, BUCKETS_OF_WINDOW)), question.lower());
    }

    private static RollupCacheKey questionOf(ScanSpec job) {
        return RollupCacheKey.of(job, Objects.requireNonNull(job.rollup()));
    }

    @Override
    public @Nullable List<ColumnBatch> narrow(
            ReadRequest<ScanSpec, DataFile> read, long earlierStart, List<ColumnBatch> rows) {
        return RepeatedRollups.areMerged(rows)
                ? questionOf(read.shape().with(read.parameters().filters()))
                        .rowsFrom(new RollupCacheKey.Answer(earlierStart, PositionRanges.EMPTY, rows))
                : null;
    }

    private static boolean isRepeatable(ScanSpec job) {
        return job.rollup() != null && job.key() == null;
    }

    @Override
    public boolean scans(ScanSpec shape) {
        return shape.key() == null;
    }

    @Override
    public GroupMethod<Request<ScanSpec>, Task<DataFile>, Response> method() {
        return method;
    }

    @Override
    public @Nullable BaseSnapshot<DataFile> snapshotFor(ReadRequest<ScanSpec, DataFile> first) {
        ScanSpec job = first.shape().with(first.parameters().filters());
        RollupCacheKey question = isRepeatable(job) ? questionOf(job) : null;
        RollupCacheKey.Answer earlier = question == null ? null : rollups.earlier(question);
        if (question != null && earlier != null) {
            int partitionCount =
                    cluster.state().table(job.tableId()).assignments().size();
            return new EarlierAnswer(question, earlier, partitionCount);
        }
        CompletableFuture<TableVersion> pinned = catalog.pin(job.tableId(), Deadline.afterMillis(PIN_MILLIS));
        if (pinned.state() == Future.State.SUCCESS
                && pinned.resultNow().floors().equals(first.open().floors())) {
            return new Files(job.tableId(), pinned.resultNow(), job.key() != null, question);
        }
        pinned.thenAccept(TableVersion::close);
        return null;
    }

    @Override
    public boolean readsFromFollowers() {
        return true;
    }

    @Override
    public Result read(Request<ScanSpec> request, ReadParameters parameters, Work<DataFile> work, Deadline deadline) {
        List<StoredFile> files = new ArrayList<>(work.splits().size());
        work.splits().forEach(file -> files.add(new StoredFile(file.key(), file.sizeBytes(), file.rowCount())));
        ScanProtocol.Page page = worker.readFirstPage(
                request.shape().with(parameters.filters()), work.hot(), files, request.fetches(), deadline);
        if (page.end() == null) {
            return page.fetching() ? Skipped.DEFERRED : Skipped.DECLINED;
        }
        PositionRanges covered = page.end().covered();
        return new Rows(
                page.batches(),
                covered.equals(work.hot()) ? PositionRanges.EMPTY : work.hot().minus(covered));
    }

    private final class Files implements BaseSnapshot<DataFile> {
        private final long tableId;
        private final TableVersion version;
        private final boolean isLookup;
        private final @Nullable RollupCacheKey question;

        Files(long tableId, TableVersion version, boolean isLookup, @Nullable RollupCacheKey question) {
            this.tableId = tableId;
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
        public @Nullable List<DataFile> splitsFor(ReadParameters parameters) {
            List<DataFile> files = version.filesAtHand(parameters.filters(), MAX_FILES);
            if (files != null && isLookup) {
                TableDefinition table = cluster.state().table(tableId).definition();
                // A scan first asks where the keys lie, for which a batch cannot wait.
                if (KeyPlaces.areWanted(table, parameters.filters()) && catalog.mayKnowPlaces(table, files)) {
                    return null;
                }
                hotFiles.noteLookup(files, Deadline.nowMillis());
                catalog.noteLookup(tableId, files);
            }
            return files;
        }

        @Override
        public void noteSlowest(String node) {
            if (isLookup) {
                hotFiles.noteSlowest(node);
            }
        }

        @Override
        public @Nullable Map<String, List<DataFile>> assign(List<DataFile> files, Set<String> avoided) {
            Map<String, List<DataFile>> assigned = new HashMap<>();
            List<FilePart> whole = files.stream().map(FilePart::whole).toList();
            for (var share : ReadPlanner.assignFiles(whole, cluster.state().members(), avoided, self)
                    .entrySet()) {
                List<FilePart> parts = share.getValue();
                if (parts.size() > MAX_FILES_OF_NODE
                        || (!isLookup
                                && parts.stream().mapToLong(FilePart::bytes).sum() > MAX_BYTES_OF_NODE)) {
                    return null;
                }
                for (FilePart part : parts) {
                    String reader = isLookup
                            ? hotFiles.readerOf(
                                    part.file(),
                                    share.getKey(),
                                    ThreadLocalRandom.current().nextDouble())
                            : share.getKey();
                    assigned.computeIfAbsent(reader, _ -> new ArrayList<>()).add(part.file());
                }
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

    private final class EarlierAnswer implements BaseSnapshot<DataFile> {
        private final RollupCacheKey question;
        private final RollupCacheKey.Answer earlier;
        private final long[] positions;
        private CompletableFuture<Boolean> isPartOfCut = CompletableFuture.completedFuture(false);

        EarlierAnswer(RollupCacheKey question, RollupCacheKey.Answer earlier, int partitionCount) {
            this.question = question;
            this.earlier = earlier;
            boolean hasAddedRows = !earlier.ranges()
                    .onlyPartitions(partition -> partition == partitionCount)
                    .isEmpty();
            this.positions = new long[partitionCount + (hasAddedRows ? 1 : 0)];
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
        public List<DataFile> splitsFor(ReadParameters parameters) {
            return List.of();
        }

        @Override
        public Map<String, List<DataFile>> assign(List<DataFile> files, Set<String> avoided) {
            return Map.of();
        }

        @Override
        public CompletableFuture<?> compareWith(Cut cut, Deadline deadline) {
            isPartOfCut = rollups.isPartOf(earlier, cut.tableId(), PositionRanges.upTo(cut.positions()), deadline);
            return isPartOfCut;
        }

        @Override
        public @Nullable List<ColumnBatch> complete(Cut cut, List<ColumnBatch> rows) {
            PositionRanges all = PositionRanges.upTo(cut.positions());
            if (!isPartOfCut.getNow(false)) {
                return null;
            }
            List<ColumnBatch> whole = new ArrayList<>(question.rowsFrom(earlier));
            whole.addAll(rows);
            return rollups.remember(question, all, whole);
        }
    }
}

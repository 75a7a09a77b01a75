package io.tidewater.sql.bulk;

import io.tidewater.core.Since;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.jobs.Jobs;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.objects.StoreAddress;

/** Begins this node's imports, and works on those of all nodes. Any thread may call. */
public final class Imports implements AutoCloseable {
    public static final Setting<Long> STEP_TIME = Setting.millis(
            "external.step_time",
            "10s",
            "For how long each edit of a load takes on more files. The table's other statements that add rows wait about that long");

    @Since(7)
    static final Method<Jobs.Ask, Jobs.Answer> JOB = Jobs.method(460, "import.job");

    private final BulkServices services;
    private final int width;
    private final Jobs<ImportJob, ImportJob.Result> jobs;

    public Imports(BulkServices services) {
        this.services = services;
        ImportWorker worker = new ImportWorker(services);
        width = worker.width();
        jobs = new Jobs<>(services.node().peers(), JOB, ImportJob.class, ImportJob.Result.class, width, worker);
    }

    /** It sends no request. */
    public Import begin(StoreAddress address, ImportOptions options, boolean isIncremental) {
        return new Import(services, jobs, width, new FilePattern(address), options, isIncremental);
    }

    @Override
    public void close() {
        jobs.close();
    }
}

package io.tidewater.lake.format;

/**
 * What Iceberg's table metadata says of one version.
 *
 * @param operation as Iceberg names it
 * @param filesVersion the newest version that changed the set of data files
 */
public record IcebergSnapshot(
        CommitId commit,
        long timestampMillis,
        int schemaVersion,
        String operation,
        long filesVersion,
        long totalFiles,
        long totalRows,
        long totalBytes) {
    IcebergSnapshot withCommit(CommitId other) {
        return new IcebergSnapshot(
                other, timestampMillis, schemaVersion, operation, filesVersion, totalFiles, totalRows, totalBytes);
    }

    public long version() {
        return commit.version();
    }
}

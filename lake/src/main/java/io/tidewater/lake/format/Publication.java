package io.tidewater.lake.format;

import io.tidewater.core.wire.Records;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of a table with the position deletes that hide its dead rows. See docs/internals/published.md.
 *
 * @param number above that of the one that it replaced. It is in the name of each object that was written for it
 * @param location that of the table's folder, since delete files name data files by their whole locations
 * @param avroKeys its manifest list and its manifests of delete files
 * @param files the data files that had to be read for dead rows, now or earlier
 */
public record Publication(
        long number,
        long incarnation,
        String location,
        CommitId commit,
        String metadataKey,
        List<String> avroKeys,
        List<Checked> files) {
    /**
     * @param day as in {@link FileEntry}
     * @param fingerprint see {@link io.tidewater.spi.lake.PositionDeletes.Hidden#fingerprintOf}
     * @param deletes null if the file has no dead row
     */
    public record Checked(
            String dataKey,
            int day,
            UUID fingerprint,
            @Nullable DeleteFile deletes) {}

    /** @param rowsHash of the numbers of the rows that it deletes */
    public record DeleteFile(String key, long sizeBytes, long rowCount, UUID rowsHash) {}

    public static Publication fromBytes(String key, byte[] bytes) {
        return Records.fromBytes(SideFile.PUBLICATION.unwrap(key, bytes), Publication.class);
    }

    public byte[] toBytes() {
        return SideFile.PUBLICATION.wrap(List.of(Records.toBytes(this)));
    }

    public static List<DeleteFile> deletesOf(List<Checked> files) {
        return files.stream().flatMap(file -> Stream.ofNullable(file.deletes())).toList();
    }

    /** Every object that it needs beyond those of its version. */
    public Set<String> keys() {
        return Stream.of(
                        Stream.of(metadataKey),
                        avroKeys.stream(),
                        deletesOf(files).stream().map(DeleteFile::key))
                .flatMap(keys -> keys)
                .collect(Collectors.toSet());
    }
}

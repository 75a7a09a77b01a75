package io.tidewater.objects.s3;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.objects.StoreAddress;
import java.util.Arrays;
import java.util.List;

/** Decides which folders outside the cluster's own its nodes may read and write. */
record ExternalLocations(List<StoreAddress> allowed, String ownBucket, String ownPrefix) {
    static final Setting<List<StoreAddress>> SETTING = new Setting<>(
            "external.locations",
            "",
            "The s3://bucket/folder addresses that COPY, load and backups may use, separated by commas. They are reached with the store's endpoint and credentials.",
            ExternalLocations::parse);

    static ExternalLocations of(Settings settings) {
        return new ExternalLocations(
                settings.get(SETTING), settings.get(StoreSettings.BUCKET), settings.get(StoreSettings.PREFIX));
    }

    void require(StoreAddress folder) {
        if (folder.bucket().equals(ownBucket)
                && (folder.path().startsWith(ownPrefix) || ownPrefix.startsWith(folder.path()))) {
            throw new TidewaterException(
                    ErrorCode.FORBIDDEN,
                    "%s overlaps the cluster's own objects; name another folder or bucket".formatted(folder));
        }
        if (allowed.stream().noneMatch(location -> location.contains(folder))) {
            throw new TidewaterException(
                    ErrorCode.FORBIDDEN,
                    "%s is outside the setting external.locations, which %s"
                            .formatted(folder, allowed.isEmpty() ? "is empty" : "has " + allowed));
        }
    }

    private static List<StoreAddress> parse(String text) {
        try {
            return Arrays.stream(text.split(",", -1))
                    .filter(address -> !address.isBlank())
                    .map(address -> StoreAddress.parse(address.strip()).asFolder())
                    .toList();
        } catch (TidewaterException e) {
            throw new IllegalArgumentException(e.getMessage(), e);
        }
    }
}

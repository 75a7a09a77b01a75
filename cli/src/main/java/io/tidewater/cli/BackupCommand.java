package io.tidewater.cli;

import io.tidewater.cli.backup.Backups;
import io.tidewater.server.Node;
import io.tidewater.spi.node.Settings;
import io.tidewater.spi.objects.StoreAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "backup",
        description = {
            "Copy all durable rows, definitions and keys from the store to a folder.",
            "The cluster may be running. Run again on the same folder, it copies only what is new."
        })
class BackupCommand extends Subcommand {
    @Command(
            name = "restore",
            description = {"Copy a backup to an empty bucket or prefix.", "Then start nodes with empty folders on it."})
    static final class Restore extends BackupCommand {
        @Override
        String run(Backups backups, Place place) throws IOException {
            Backups.Summary done = place.address != null
                    ? backups.restore(place.address)
                    : backups.restore(Objects.requireNonNull(place.folder));
            return String.format(
                            Locale.ROOT,
                            "Restored %s tables in %,d files, as of %s. Now start the nodes, with empty folders.",
                            done.tables(),
                            done.files(),
                            done.takenAt())
                    + (done.keys() == 0
                            ? ""
                            : "\nThe backup's API keys are off, since some may have been revoked after it was taken. With the admin key,"
                                    + " see `tidewater key list`, and run `tidewater key confirm` for those that should work.");
        }
    }

    /** One of the two. */
    record Place(@Nullable Path folder, @Nullable StoreAddress address) {}

    static final class PlaceConverter implements ITypeConverter<Place> {
        @Override
        public Place convert(String text) {
            return StoreAddress.looksLike(text)
                    ? new Place(null, StoreAddress.parse(text))
                    : new Place(Tidewater.localPath(text), null);
        }
    }

    @Parameters(
            paramLabel = "FOLDER",
            converter = PlaceConverter.class,
            description = "The backup's folder, on this machine or at an s3:// address.")
    private Place folder;

    @Mixin
    private SettingsOptions given;

    @Override
    public Integer call() throws IOException {
        Settings settings = new Settings(given.values());
        settings.verify(Node.SETTINGS);
        try (Backups backups = new Backups(settings)) {
            out().println(run(backups, folder));
        }
        return 0;
    }

    String run(Backups backups, Place place) throws IOException {
        Backups.Summary done = place.address != null
                ? backups.take(place.address)
                : backups.take(Objects.requireNonNull(place.folder));
        return String.format(
                Locale.ROOT,
                "Backed up %s tables in %,d files, of which %,d were new, as of %s.",
                done.tables(),
                done.files(),
                done.copiedFiles(),
                done.takenAt());
    }
}

package io.tidewater.spi.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files and folders that a user names. */
public final class LocalPaths {
    private static final Logger LOG = LoggerFactory.getLogger(LocalPaths.class);

    /** As in {@code s3://bucket}, {@code host:/folder} and {@code user@host:folder}. */
    private static final Pattern ADDRESS = Pattern.compile("[^/]+:/|[^/@]+@[^/@:]+:|arn:aws");

    /** As in {@code s3:bucket}, {@code host:folder} and {@code [::1]:folder}. */
    private static final Pattern SHORT_ADDRESS = Pattern.compile("([\\w.-]+|\\[[^/\\]]+]):(?!\\s)");

    /** A name whose first colon is in a time of day, as in {@code readings-10:30.csv} and {@code 2027-01-10T02:13}. */
    private static final Pattern TIME_OF_DAY = Pattern.compile("([^:]*([-_.]|\\dT))?\\d+:[0-5]\\d(?!\\d)");

    private static final String MODE = "unix:mode";
    private static final int GROUP_AND_OTHERS = 0b000_111_111;
    private static final int STICKY = 1 << 9;

    private LocalPaths() {}

    /** Refuses an address, which would otherwise name a local folder such as {@code s3:}. */
    public static Path parse(String text) {
        String name = text.strip();
        if (ADDRESS.matcher(name).lookingAt()
                || (SHORT_ADDRESS.matcher(name).lookingAt()
                        && !TIME_OF_DAY.matcher(name).lookingAt())) {
            throw new IllegalArgumentException(
                    "This is an address, and only a path on this machine can be used. If it is one, put ./ before it");
        }
        return Path.of(text);
    }

    /**
     * Makes the folder if it is missing, and closes it to other users. One that they share, like {@code /tmp}, stays open, and so does
     * one whose mode cannot be changed, like a volume that belongs to another user.
     */
    public static Path createPrivate(Path folder) throws IOException {
        int mode = (int) Files.getAttribute(Files.createDirectories(folder), MODE);
        if ((mode & GROUP_AND_OTHERS) != 0 && (mode & STICKY) == 0) {
            try {
                Files.setAttribute(folder, MODE, mode & ~GROUP_AND_OTHERS);
            } catch (IOException e) {
                LOG.warn("{} stays open to other users: {}", folder, e.toString());
            }
        }
        return folder;
    }
}

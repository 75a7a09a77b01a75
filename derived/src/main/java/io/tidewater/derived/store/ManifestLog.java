package io.tidewater.derived.store;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.TidewaterException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The newest manifest that a node knows, and the last edits that led to it. A manifest grows with the cluster, so nodes send
 * each other only the edits that they lack. Any thread may call.
 */
public final class ManifestLog {
    /** Some minutes' worth at any size of cluster. */
    private static final int MAX_EDITS = 1_024;

    /** The version of a node that knows no manifest. */
    static final long UNKNOWN = -1;

    /**
     * @param whole null if the edits will do
     * @param edits each of which raised the version by one, from {@code fromVersion}
     */
    public record News(@Nullable Manifest whole, long fromVersion, List<Edit> edits) {
        static News of(Manifest whole) {
            return new News(whole, whole.version(), List.of());
        }
    }

    private final List<Edit> edits = new ArrayList<>();
    private @Nullable Manifest newest;

    synchronized long version() {
        return newest == null ? UNKNOWN : newest.version();
    }

    /** The ranges whose pieces are all made. Empty if it knows no manifest. */
    synchronized PositionRanges covered() {
        return newest == null
                ? PositionRanges.EMPTY
                : PositionRanges.upTo(newest.ends()).minus(newest.awaited());
    }

    /** The same of its layers alone. */
    synchronized PositionRanges madeLayers() {
        return newest == null ? PositionRanges.EMPTY : newest.layered().minus(newest.awaited());
    }

    synchronized News since(long version) {
        Manifest known = require();
        long missed = Math.max(0, known.version() - version);
        return missed > edits.size()
                ? News.of(known)
                : new News(null, version, List.copyOf(edits.subList(edits.size() - (int) missed, edits.size())));
    }

    /** Takes the answer to a question with this log's version or an earlier one, and returns the newest manifest. */
    synchronized Manifest learn(News news) {
        if (news.whole != null && news.whole.version() > version()) {
            newest = news.whole;
            edits.clear();
        }
        long known = version() - news.fromVersion;
        for (Edit edit : news.edits.stream().skip(known).toList()) {
            newest = edit.applyTo(require());
            edits.add(edit);
        }
        edits.subList(0, Math.max(0, edits.size() - MAX_EDITS)).clear();
        return require();
    }

    private Manifest require() {
        if (newest == null) {
            throw new TidewaterException(ErrorCode.UNAVAILABLE, "The node has not loaded this view or index");
        }
        return newest;
    }
}

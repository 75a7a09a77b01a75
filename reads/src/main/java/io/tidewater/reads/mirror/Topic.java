package io.tidewater.reads.mirror;

import com.github.benmanes.caffeine.cache.Cache;
import io.tidewater.core.wire.Records;
import io.tidewater.reads.rows.RowLayout;
import io.tidewater.reads.rows.Subject;
import io.tidewater.scan.cache.Caches;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A subject with its layout and its bytes, by which it travels and is compared. A node has one for each subject in use. */
public final class Topic {
    private static final int USUAL_BYTES = 1 << 10;
    private static final Cache<ByteBuffer, Topic> KNOWN =
            Caches.ofCount(4_096, topic -> 1 + topic.bytes.length / USUAL_BYTES);

    final Subject subject;
    final RowLayout layout;
    final byte[] bytes;
    private final int hash;
    private volatile @Nullable Topic whole;

    private Topic(byte[] bytes) {
        this.subject = Records.fromBytes(bytes, Subject.class);
        this.layout = new RowLayout(subject);
        this.bytes = bytes;
        this.hash = Arrays.hashCode(bytes);
    }

    public static Topic of(Subject subject) {
        return of(Records.toBytes(subject));
    }

    static Topic of(byte[] bytes) {
        return Caches.getOrCompute(KNOWN, ByteBuffer.wrap(bytes), () -> new Topic(bytes));
    }

    /** The same with all its shards. */
    Topic whole() {
        Topic known = whole;
        if (known == null) {
            known = of(subject.inShard(0, 1));
            whole = known;
        }
        return known;
    }

    public RowLayout layout() {
        return layout;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Topic topic && Arrays.equals(bytes, topic.bytes);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}

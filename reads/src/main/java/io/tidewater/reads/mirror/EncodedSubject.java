package io.tidewater.reads.mirror;

import com.github.benmanes.caffeine.cache.Cache;
import io.tidewater.core.wire.Records;
import io.tidewater.reads.rows.RowLayout;
import io.tidewater.reads.rows.Subject;
import io.tidewater.scan.cache.Caches;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Subject} with its row layout and its serialized form, by which it is sent and compared. A node has one for
 * each subject in use.
 */
public final class EncodedSubject {
    private static final int USUAL_BYTES = 1 << 10;
    private static final Cache<ByteBuffer, EncodedSubject> KNOWN =
            Caches.ofCount(4_096, encodedSubject -> 1 + encodedSubject.bytes.length / USUAL_BYTES);

    final Subject subject;
    final RowLayout layout;
    final byte[] bytes;
    private final int hash;
    private volatile @Nullable EncodedSubject whole;

    private EncodedSubject(byte[] bytes) {
        this.subject = Records.fromBytes(bytes, Subject.class);
        this.layout = new RowLayout(subject);
        this.bytes = bytes;
        this.hash = Arrays.hashCode(bytes);
    }

    public static EncodedSubject of(Subject subject) {
        return of(Records.toBytes(subject));
    }

    static EncodedSubject of(byte[] bytes) {
        return Caches.getOrCompute(KNOWN, ByteBuffer.wrap(bytes), () -> new EncodedSubject(bytes));
    }

    /** The same with all its shards. */
    EncodedSubject whole() {
        EncodedSubject known = whole;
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
        return other instanceof EncodedSubject encodedSubject && Arrays.equals(bytes, encodedSubject.bytes);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}

package io.tidewater.core.wire;

import io.netty.buffer.ByteBuf;
import io.netty.util.collection.IntObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One connection's codecs for answers, by method. Its event loop owns it. See {@link Codec#forAnswers}. */
final class AnswerCodecs {
    private final IntObjectHashMap<Codec<?>> codecs = new IntObjectHashMap<>();

    /** Most connections use one method, and with thousands of them the map is never in the processor's cache. */
    private @Nullable Codec<?> last;

    private int lastMethodId;

    @SuppressWarnings("unchecked")
    <R> Codec<R> of(Method<?, R> method) {
        if (last != null && lastMethodId == method.id()) {
            return (Codec<R>) last;
        }
        Codec<R> codec = (Codec<R>) codecs.get(method.id());
        if (codec == null) {
            codec = method.response().forAnswers();
            codecs.put(method.id(), codec);
        }
        last = codec;
        lastMethodId = method.id();
        return codec;
    }

    /** After an answer that was encoded but not sent. */
    void startAfresh(Method<?, ?> method) {
        last = null;
        codecs.remove(method.id());
    }

    /** Shows a codec the answer to a call that has been given up. */
    void passBy(int methodId, ByteBuf payload) {
        Codec<?> codec = codecs.get(methodId);
        if (codec != null) {
            codec.passBy(payload);
        }
    }
}

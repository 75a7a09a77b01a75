package io.tidewater.core.wire;

import io.netty.buffer.ByteBuf;
import io.netty.util.collection.IntObjectHashMap;

/** One connection's codecs for answers, by method. Its event loop owns it. See {@link Codec#forAnswers}. */
final class AnswerCodecs {
    private final IntObjectHashMap<Codec<?>> codecs = new IntObjectHashMap<>();

    @SuppressWarnings("unchecked")
    <R> Codec<R> of(Method<?, R> method) {
        Codec<R> codec = (Codec<R>) codecs.get(method.id());
        if (codec == null) {
            codec = method.response().forAnswers();
            codecs.put(method.id(), codec);
        }
        return codec;
    }

    /** After an answer that was encoded but not sent. */
    void startAfresh(Method<?, ?> method) {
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

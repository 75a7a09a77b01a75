package io.tidewater.spi.node;

import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Method;

/**
 * One kind of question for many nodes. IDs come from the same blocks as those of a {@link Method}.
 *
 * @param common what all nodes are told. It is encoded once, and travels once to each relay
 * @param part what one node alone is told
 * @param shareable whether equal questions that wait for the same message may get one answer. That answer is made after
 *     all of them were asked, so none can tell
 */
public record GroupMethod<C, P, R>(
        int id, String name, Method.Lane lane, Codec<C> common, Codec<P> part, Codec<R> answer, boolean shareable) {
    public GroupMethod(int id, String name, Codec<C> common, Codec<P> part, Codec<R> answer) {
        this(id, name, Method.Lane.BULK, common, part, answer, false);
    }
}

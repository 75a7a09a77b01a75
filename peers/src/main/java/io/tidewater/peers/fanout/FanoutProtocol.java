package io.tidewater.peers.fanout;

import io.netty.buffer.ByteBuf;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Method;
import io.tidewater.spi.node.Codecs;
import java.util.ArrayList;
import java.util.List;

/**
 * What neighbours say to each other, at either level of the tree. One sends a bundle of calls. The other replies with the
 * answers that are ready and, if some are not, a ticket with which to fetch more. An empty bundle is a probe.
 */
final class FanoutProtocol {
    /** A message takes no further call or answer once it has this many bytes. */
    static final int FULL_BYTES = 256 << 10;

    static final long NO_MORE = 0;

    /** What the calls of one question have in common. It is written once for each run of them. */
    record Question(int methodId, boolean shareable, String origin, int timeoutMillis, byte[] common) {}

    record Call(Question question, String target, byte[] part) {}

    /** @param bytes the method's answer, or a {@code Problem} if the call failed */
    record Answer(boolean failed, byte[] bytes) {}

    /** @param index of the call in its bundle */
    record Answered(int index, Answer answer) {}

    record Reply(List<Answered> answers, long ticket) {}

    private static final Codec<List<Call>> BUNDLE = new Codec<>() {
        @Override
        @SuppressWarnings("ReferenceEquality")
        public void encode(List<Call> calls, ByteBuf out) {
            Question last = null;
            for (Call call : calls) {
                out.writeBoolean(call.question() != last);
                if (call.question() != last) {
                    last = call.question();
                    out.writeShort(last.methodId())
                            .writeBoolean(last.shareable())
                            .writeInt(last.timeoutMillis());
                    Codecs.TEXT.encode(last.origin(), out);
                    Codecs.BYTES.encode(last.common(), out);
                }
                Codecs.TEXT.encode(call.target(), out);
                Codecs.BYTES.encode(call.part(), out);
            }
        }

        @Override
        public List<Call> decode(ByteBuf in) {
            List<Call> calls = new ArrayList<>();
            while (in.isReadable()) {
                Question question =
                        in.readBoolean() ? readQuestion(in) : calls.getLast().question();
                calls.add(new Call(question, Codecs.TEXT.decode(in), Codecs.BYTES.decode(in)));
            }
            return calls;
        }
    };

    private static final Codec<Reply> REPLY = new Codec<>() {
        @Override
        public void encode(Reply reply, ByteBuf out) {
            out.writeLong(reply.ticket());
            for (Answered one : reply.answers()) {
                out.writeInt(one.index()).writeBoolean(one.answer().failed());
                Codecs.BYTES.encode(one.answer().bytes(), out);
            }
        }

        @Override
        public Reply decode(ByteBuf in) {
            long ticket = in.readLong();
            List<Answered> answers = new ArrayList<>();
            while (in.isReadable()) {
                answers.add(new Answered(in.readInt(), new Answer(in.readBoolean(), Codecs.BYTES.decode(in))));
            }
            return new Reply(answers, ticket);
        }
    };

    private FanoutProtocol() {}

    static Method<List<Call>, Reply> bundle(Method.Lane lane) {
        return new Method<>(790, "a question", lane, BUNDLE, REPLY).withDetours();
    }

    static Method<Long, Reply> more(Method.Lane lane) {
        return new Method<>(791, "a question", lane, Codecs.LONG, REPLY).withDetours();
    }

    private static Question readQuestion(ByteBuf in) {
        int methodId = in.readUnsignedShort();
        boolean shareable = in.readBoolean();
        int timeoutMillis = in.readInt();
        return new Question(methodId, shareable, Codecs.TEXT.decode(in), timeoutMillis, Codecs.BYTES.decode(in));
    }
}

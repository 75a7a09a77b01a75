package io.tidewater.core.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Level;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.protocol.ClientProtocol;
import io.tidewater.core.protocol.QueryRequest;
import io.tidewater.core.protocol.StatusRequest;
import io.tidewater.core.protocol.WriteRequest;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** Nonsense under a right checksum, in pieces of any size, so that it reaches the decoders behind the frame's. */
class FrameFuzzTest {
    private static final int FIRST_FUZZED_BYTE = 9;

    @Test
    void nonsenseIsReadOrRefusedAndNeverAnInternalError() {
        byte[] hello = frame(Hello.METHOD, Hello.ofClient("key"));
        List<byte[]> samples = List.of(
                hello,
                frame(ClientProtocol.STATUS, new StatusRequest(7, "gateway", 3, 1, 1_000)),
                frame(
                        ClientProtocol.QUERY,
                        new QueryRequest(
                                "SELECT $1, $2, $3",
                                List.of(7L, "text", new BigDecimal("1.5")),
                                List.of(Token.of(7, 0, 3)),
                                List.of(),
                                false,
                                Level.REPLICATED,
                                1_000)),
                frame(
                        ClientProtocol.WRITE,
                        new WriteRequest(7, 0, "gateway", 3, 1, Level.DURABLE, 1_000, ColumnBatch.of(new byte[64]))));
        List<Object> heard = new ArrayList<>();
        Dispatcher<String> dispatcher = new Dispatcher<>(_ -> "caller");
        for (Method<?, ?> method : List.of(ClientProtocol.STATUS, ClientProtocol.QUERY, ClientProtocol.WRITE)) {
            dispatcher.serve(method, (request, _) -> {
                heard.add(request);
                return new CompletableFuture<>();
            });
        }
        SplittableRandom random = new SplittableRandom(11);
        List<ErrorCode> refusals = new ArrayList<>();
        for (int round = 0; round < 10_000; round++) {
            EmbeddedChannel channel = new EmbeddedChannel();
            dispatcher.attach(channel);
            int sample = random.nextInt(samples.size());
            if (sample > 0) {
                channel.writeInbound(Unpooled.wrappedBuffer(hello));
                channel.releaseOutbound();
            }
            int heardBefore = heard.size();
            ByteBuf bytes = mutate(samples.get(sample), random);
            while (bytes.isReadable()) {
                channel.writeInbound(bytes.readBytes(random.nextInt(1, bytes.readableBytes() + 1)));
            }

            ByteBuf answer = channel.readOutbound();
            assertThat(answer != null).as("round %d", round).isEqualTo(heard.size() == heardBefore);
            if (answer != null) {
                if (answer.getByte(8) == Frames.FAILURE) {
                    refusals.add(Frames.PROBLEM.decode(answer.skipBytes(15)).code());
                }
                answer.release();
            }
            channel.finishAndReleaseAll();
        }
        assertThat(heard).isNotEmpty().doesNotContainNull();
        assertThat(refusals).contains(ErrorCode.INVALID_REQUEST).doesNotContain(ErrorCode.INTERNAL);
    }

    @Test
    void aRequestThatLacksAFieldIsNotDecoded() {
        for (Method<?, ?> method :
                List.of(ClientProtocol.STATUS, ClientProtocol.WAIT, ClientProtocol.ROUTE, ClientProtocol.WATERMARKS)) {
            ByteBuf bare = Unpooled.wrappedBuffer(Records.toBytes(Map.of("timeoutMillis", 1)));
            assertThatThrownBy(() -> method.request().decode(bare), method.name())
                    .hasRootCauseInstanceOf(NullPointerException.class);
        }
    }

    private static ByteBuf mutate(byte[] frame, SplittableRandom random) {
        byte[] bytes = Arrays.copyOf(frame, random.nextInt(4) == 0 ? random.nextInt(15, 200) : frame.length);
        for (int changes = random.nextInt(1, 4); changes > 0; changes--) {
            bytes[random.nextInt(FIRST_FUZZED_BYTE, bytes.length)] = (byte) random.nextInt();
        }
        CRC32C crc = new CRC32C();
        crc.update(bytes, 8, bytes.length - 8);
        return Unpooled.wrappedBuffer(bytes).setInt(0, bytes.length - 4).setInt(4, (int) crc.getValue());
    }

    private static <Q> byte[] frame(Method<Q, ?> method, Q request) {
        return ByteBufUtil.getBytes(Frames.encode(
                UnpooledByteBufAllocator.DEFAULT, Frames.REQUEST, method.id(), 1, method.request(), request));
    }
}

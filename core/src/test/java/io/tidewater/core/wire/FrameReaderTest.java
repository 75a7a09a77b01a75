package io.tidewater.core.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameReaderTest {
    private static final Codec<String> TEXT = Codec.of(String.class);

    private final UnpooledByteBufAllocator memory = new UnpooledByteBufAllocator(false);
    private final EmbeddedChannel channel = new EmbeddedChannel(new FrameReader(Frames.MAX_BYTES));

    FrameReaderTest() {
        channel.config().setAllocator(memory);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 3_000, 1 << 20})
    void framesComeWholeAndInOrderWhereverTheStreamIsCut(int maxReadBytes) {
        List<String> sent = Stream.of(0, 1, 70, 600_000, 2, 9 * maxReadBytes, 3)
                .map("x"::repeat)
                .toList();
        ByteBuf stream = Unpooled.buffer();
        for (String text : sent) {
            ByteBuf frame = Frames.encode(memory, Frames.ONE_WAY, 1, 0, TEXT, text);
            stream.writeBytes(frame);
            frame.release();
        }

        for (Random random = new Random(maxReadBytes); stream.isReadable(); ) {
            int count = Math.min(stream.readableBytes(), 1 + random.nextInt(maxReadBytes));
            channel.writeInbound(stream.readRetainedSlice(count));
        }

        assertThat(channel.inboundMessages())
                .map(frame -> TEXT.decode(((ByteBuf) frame).skipBytes(7)))
                .isEqualTo(sent);
        channel.releaseInbound();
        assertThat(usedBytes()).isZero();
        assertThat(stream.refCnt()).isOne();
    }

    @Test
    void aClaimedLengthTakesLittleMemoryAndClosingFreesThat() {
        channel.writeInbound(Unpooled.buffer().writeInt(Frames.MAX_BYTES).writeZero(100));
        assertThat(usedBytes()).isBetween(1L, 1L << 20);

        channel.close();
        assertThat(usedBytes()).isZero();
    }

    @Test
    void aClientsFrameWithoutRoomIsSkippedAndTheNextIsRead() {
        ClientBuffers buffers = new ClientBuffers(Frames.MAX_BYTES, Frames.MAX_BYTES, 60_000);
        channel.pipeline().get(FrameReader.class).bound(buffers, buffers.watch(channel));
        List<Object> events = new ArrayList<>();
        channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void userEventTriggered(ChannelHandlerContext context, Object event) {
                events.add(event);
            }
        });
        buffers.resize(0, Frames.MAX_BYTES - 1_000_000);
        long othersBytes = buffers.heldBytes();

        writeInPieces(Frames.encode(memory, Frames.REQUEST, 2, 7, TEXT, "x".repeat(3_000_000)));
        writeInPieces(Frames.encode(memory, Frames.REQUEST, 2, 8, TEXT, "x".repeat(700_000)));

        assertThat(events).containsExactly(new FrameReader.Skipped(Frames.REQUEST, 2, 7));
        assertThat(channel.inboundMessages())
                .map(frame -> ((ByteBuf) frame).skipBytes(3).readInt())
                .containsExactly(8);
        assertThat(buffers.heldBytes()).isEqualTo(othersBytes);
        channel.releaseInbound();
        assertThat(usedBytes()).isZero();

        ByteBuf otherCall = Frames.encode(memory, Frames.REQUEST, 2, 9, TEXT, "x".repeat(3_000_000))
                .setInt(11, 8);
        assertThatThrownBy(() -> writeInPieces(otherCall)).isInstanceOf(CorruptedFrameException.class);
        assertThat(events).hasSize(1);
    }

    private void writeInPieces(ByteBuf frame) {
        try {
            while (frame.isReadable()) {
                channel.writeInbound(frame.readRetainedSlice(Math.min(frame.readableBytes(), 50_000)));
            }
        } finally {
            frame.release();
        }
    }

    private long usedBytes() {
        return memory.metric().usedDirectMemory() + memory.metric().usedHeapMemory();
    }
}

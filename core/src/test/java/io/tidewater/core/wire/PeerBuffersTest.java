package io.tidewater.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.TidewaterException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerBuffersTest {
    private static final int SHARE_BYTES = 4 << 20;
    private static final Codec<byte[]> BYTES = new Codec<>() {
        @Override
        public void encode(byte[] value, ByteBuf out) {
            out.writeBytes(value);
        }

        @Override
        public int expectedBytes(byte[] value) {
            return value.length;
        }

        @Override
        public byte[] decode(ByteBuf in) {
            return ByteBufUtil.getBytes(in);
        }
    };
    private static final Method<byte[], byte[]> ECHO = new Method<>(150, "echo", Method.Lane.BULK, BYTES, BYTES);

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Integer> heard = new CopyOnWriteArrayList<>();
    private final List<Channel> accepted = new CopyOnWriteArrayList<>();

    @AutoClose
    private final Network network = new Network("test", 1);

    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(ints = {10_000, 300_000, 16_000_000})
    void whatWaitsForStoppedNodesTakesNeitherMemoryNorTheTurnOfAnother(int messageBytes) {
        PeerBuffers buffers = new PeerBuffers(SHARE_BYTES, folder);
        List<Connection> stopped = List.of(stoppedNode(buffers), stoppedNode(buffers));
        long before = directBytes();
        List<Integer> sent = new ArrayList<>();
        for (int bytes = 0; bytes < 48_000_000; bytes += messageBytes) {
            byte[] message = message(messageBytes);
            sent.add(Arrays.hashCode(message));
            onLoop(() -> stopped.forEach(node -> node.send(ECHO, message)));
        }

        assertThat(directBytes() - before).isLessThanOrEqualTo(3L * SHARE_BYTES);
        assertThat(buffers.heldBytes()).isLessThanOrEqualTo(SHARE_BYTES);
        assertEchoes(node(buffers), messageBytes);

        heard.clear();
        accepted.getFirst().config().setAutoRead(true);
        assertEchoes(stopped.getFirst(), 1);
        assertThat(heard.subList(0, heard.size() - 1)).isEqualTo(sent);

        onLoop(stopped.getLast()::close);
        assertEchoes(stopped.getFirst(), 1);
        assertThat(buffers.heldBytes()).isZero();
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void withoutADiskLargeMessagesStillPassAndTheExcessIsRefused() {
        PeerBuffers buffers = new PeerBuffers(SHARE_BYTES, folder.resolve("missing"));
        assertEchoes(node(buffers), 30_000_000);
        Connection stopped = stoppedNode(buffers);
        byte[] message = message(30_000_000);
        onLoop(() -> stopped.send(ECHO, message));
        onLoop(() -> stopped.send(ECHO, message));

        TidewaterException refusal =
                TidewaterException.from(stopped.call(ECHO, message, 30_000).exceptionNow());

        assertThat(refusal.code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(refusal.problem().outcome()).isEqualTo(Outcome.NOT_WRITTEN);
        assertEchoes(node(buffers), 100);
    }

    @Test
    void aHungDiskIsWaitedForOnceAndUsedAgainWhenItAnswers() {
        CompletableFuture<Void> diskAnswers = new CompletableFuture<>();
        List<CompletableFuture<Void>> attempts = new CopyOnWriteArrayList<>();
        PeerBuffers buffers = new PeerBuffers(SHARE_BYTES, folder, work -> attempts.add(diskAnswers.thenRun(work)));
        Connection node = node(buffers);

        assertEchoes(node, 2 * SHARE_BYTES);
        assertEchoes(node, 2 * SHARE_BYTES);
        assertThat(attempts).hasSize(1);
        assertThat(buffers.spilledBytes()).isZero();

        diskAnswers.complete(null);
        assertEchoes(node, 2 * SHARE_BYTES);
        assertThat(buffers.spilledBytes()).isPositive();
    }

    private void assertEchoes(Connection node, int bytes) {
        byte[] message = message(bytes);
        assertThat(Arrays.mismatch(node.call(ECHO, message, 30_000).join(), message))
                .isNegative();
    }

    private Connection node(PeerBuffers buffers) {
        Dispatcher<String> dispatcher = new Dispatcher<>(_ -> "caller");
        dispatcher.boundNodesBy(buffers);
        dispatcher.serve(ECHO, (message, _) -> {
            heard.add(Arrays.hashCode(message));
            return CompletableFuture.completedFuture(message);
        });
        Channel listener = network.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), channel -> {
            accepted.add(channel);
            dispatcher.attach(channel);
        });
        return new Connection(network, (InetSocketAddress) listener.localAddress(), Hello.ofNode("a", null), buffers);
    }

    private Connection stoppedNode(PeerBuffers buffers) {
        Connection node = node(buffers);
        assertEchoes(node, 1);
        onLoop(() -> accepted.getLast().config().setAutoRead(false));
        return node;
    }

    private void onLoop(Runnable step) {
        network.loops().submit(step).syncUninterruptibly();
    }

    private long directBytes() {
        return ((ByteBufAllocatorMetricProvider) accepted.getFirst().alloc())
                .metric()
                .usedDirectMemory();
    }

    private byte[] message(int bytes) {
        byte[] message = new byte[bytes];
        random.nextBytes(message);
        return message;
    }
}

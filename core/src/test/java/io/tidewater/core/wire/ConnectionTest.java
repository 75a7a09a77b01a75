package io.tidewater.core.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.Problem;
import io.tidewater.core.TidewaterException;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ConnectionTest {
    record Text(String value) {}

    private static final Method<Text, Text> ECHO = Method.of(50, "echo", Method.Lane.CONTROL, Text.class, Text.class);
    private static final Method<Text, Text> SILENT =
            Method.of(51, "silent", Method.Lane.CONTROL, Text.class, Text.class);
    private static final Method<Text, Text> FOR_NODES =
            Method.of(150, "peer echo", Method.Lane.CONTROL, Text.class, Text.class);

    private static final Method<Text, Text> FAILING =
            Method.of(52, "failing", Method.Lane.CONTROL, Text.class, Text.class);

    private final Network network = new Network("test", 2);
    private final List<String> heard = new CopyOnWriteArrayList<>();
    private final InetSocketAddress address;

    ConnectionTest() {
        Dispatcher<String> dispatcher = new Dispatcher<>(hello -> {
            if (!"key".equals(hello.secret())) {
                throw new TidewaterException(ErrorCode.UNAUTHENTICATED, "Wrong key");
            }
            return "caller";
        });
        dispatcher.carryLanesOn(network);
        dispatcher.serve(ECHO, (text, _) -> {
            heard.add(text.value());
            return CompletableFuture.completedFuture(text);
        });
        dispatcher.serve(FOR_NODES, (text, _) -> CompletableFuture.completedFuture(text));
        dispatcher.serve(SILENT, (_, _) -> new CompletableFuture<>());
        dispatcher.serve(
                FAILING,
                (code, _) ->
                        CompletableFuture.failedFuture(new TidewaterException(ErrorCode.valueOf(code.value()), "No")));
        address = (InetSocketAddress)
                network.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), dispatcher::attach)
                        .localAddress();
    }

    @AfterEach
    void stop() {
        network.close();
    }

    @Test
    void callsMadeBeforeTheConnectionIsUpKeepTheirOrder() {
        Connection connection = new Connection(network, address, Hello.ofClient("key"));
        List<String> sent =
                IntStream.range(0, 2_000).mapToObj(Integer::toString).toList();

        List<CompletableFuture<Text>> answers = sent.stream()
                .map(text -> connection.call(ECHO, new Text(text), 60_000))
                .toList();

        assertThat(answers.stream().map(answer -> answer.join().value())).containsExactlyElementsOf(sent);
        assertThat(heard).isEqualTo(sent);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void requestsThatLayInTheSocketOfABusyNodeAreAged() throws InterruptedException {
        Dispatcher<String> dispatcher = new Dispatcher<>(_ -> "caller");
        dispatcher.serve(ECHO, (text, _) -> CompletableFuture.completedFuture(text));
        dispatcher.countTimeInSocket(ECHO, (_, heldMillis) -> new Text("aged"));
        try (Network busy = new Network("busy", 1)) {
            InetSocketAddress at = (InetSocketAddress)
                    busy.listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), dispatcher::attach)
                            .localAddress();
            Connection connection = new Connection(network, at, Hello.ofClient("key"));
            connection.call(ECHO, new Text("first"), 60_000).join();
            CompletableFuture<Boolean> paused = new CompletableFuture<>();
            CompletableFuture<Boolean> resumed = new CompletableFuture<>();
            busy.loops().execute(() -> {
                paused.complete(true);
                resumed.join();
            });
            paused.join();
            var answers =
                    List.of(connection.call(ECHO, new Text("a"), 60_000), connection.call(ECHO, new Text("b"), 60_000));
            network.loops()
                    .forEach(loop ->
                            loop.schedule(() -> {}, 1, TimeUnit.MILLISECONDS).syncUninterruptibly());
            // They have left, and only the kernel's clock can age them.
            Thread.sleep(1_000);
            resumed.complete(true);

            assertThat(answers).map(answer -> answer.join().value()).containsExactly("aged", "aged");
        }
    }

    /** Answers go straight to the socket until it is full, then through the pipeline, and then straight again. */
    @Test
    void aSlowReaderGetsEveryAnswerWholeAndInOrder() throws Exception {
        int calls = 6_000;
        ByteBuf requests = Frames.encode(
                UnpooledByteBufAllocator.DEFAULT, Frames.REQUEST, 0, 0, Hello.METHOD.request(), Hello.ofClient("key"));
        for (int call = 1; call <= calls; call++) {
            Text text = new Text("x".repeat(call % 50 == 0 ? 5_000 : 3_001));
            ByteBuf frame =
                    Frames.encode(ByteBufAllocator.DEFAULT, Frames.REQUEST, ECHO.id(), call, ECHO.request(), text);
            requests.writeBytes(frame);
            frame.release();
        }
        try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
            socket.setSoTimeout(30_000);
            Thread.startVirtualThread(
                    new FutureTask<>(() -> requests.readBytes(socket.getOutputStream(), requests.readableBytes())));
            DataInputStream in = new DataInputStream(socket.getInputStream());
            for (int call = 1; call <= calls; ) {
                ByteBuf frame = Unpooled.wrappedBuffer(in.readNBytes(in.readInt()));
                assertThat(frame.readInt()).isEqualTo(Frames.checksum(frame, 4, frame.readableBytes()));
                int answered = frame.skipBytes(3).readInt();
                if (answered != 0) {
                    assertThat(answered).isEqualTo(call++);
                    Thread.sleep(answered % 2_000 == 1 ? 300 : 0);
                }
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"CONTROLLER", "CONTROL"})
    void heartbeatsAndProbesPassWhileEveryOtherThreadIsBusy(Method.Lane lane) {
        Connection connection = new Connection(
                network.forLane(lane), address, Hello.ofNode("n1", "key").to("n2", lane));
        connection.call(FOR_NODES, new Text("first"), 60_000).join();
        CompletableFuture<Void> released = new CompletableFuture<>();
        network.loops().forEach(loop -> loop.execute(released::join));

        try {
            assertThat(connection.call(FOR_NODES, new Text("beat"), 10_000).join())
                    .isEqualTo(new Text("beat"));
        } finally {
            released.complete(null);
        }
    }

    @Test
    void aNodeOfAnotherProtocolIsRefusedWithBothVersions() {
        int own = Hello.ofNode("n1", "key").protocolVersion();
        for (int other : new int[] {own - 1, own + 1}) {
            Connection connection =
                    new Connection(network, address, new Hello(other, "n2", "key", null, null, null, null));

            assertThat(problemOf(connection.call(ECHO, new Text("x"), 60_000)).message())
                    .contains("protocol %d to nodes, and node n2 speaks %d. Run one release".formatted(own, other));
        }
        assertThat(heard).isEmpty();
    }

    @Test
    void aClientsRefusalsHaveARetryHint() {
        Connection client = new Connection(network, address, Hello.ofClient("key"));
        for (ErrorCode code : ErrorCode.values()) {
            Problem problem = problemOf(client.call(FAILING, new Text(code.name()), 60_000));

            assertThat(problem.retryAfterMillis() != null)
                    .as(code.name())
                    .isEqualTo(code == ErrorCode.OVERLOADED || code == ErrorCode.UNAVAILABLE);
        }
    }

    @Test
    void aFailureSaysWhetherTheRequestCanHaveArrived() {
        Problem refused =
                problemOf(new Connection(network, address, Hello.ofClient("other")).call(ECHO, new Text("x"), 60_000));
        assertThat(refused.code()).isEqualTo(ErrorCode.UNAUTHENTICATED);
        assertThat(refused.outcome()).isEqualTo(Outcome.NOT_WRITTEN);

        Connection connection = new Connection(network, address, Hello.ofClient("key"));
        assertThat(problemOf(connection.call(SILENT, new Text("x"), 50)).outcome())
                .isEqualTo(Outcome.UNKNOWN);
        assertThat(problemOf(connection.call(FOR_NODES, new Text("x"), 60_000)).code())
                .isEqualTo(ErrorCode.FORBIDDEN);
        CompletableFuture<Text> cutOff = connection.call(SILENT, new Text("x"), 60_000);
        connection.call(ECHO, new Text("x"), 60_000).join();
        connection.close();
        assertThat(problemOf(cutOff).outcome()).isEqualTo(Outcome.UNKNOWN);
    }

    @Test
    void aDamagedFrameIsNamedAndNeverReachesAHandler() throws IOException {
        SplittableRandom random = new SplittableRandom(9);
        byte[] hello = frame(0, Hello.METHOD.request(), Hello.ofClient("key"));
        for (int round = 0; round < 200; round++) {
            byte[] request = frame(ECHO.id(), ECHO.request(), new Text("some text"));
            request[random.nextInt(4, request.length)] ^= (byte) (1 << random.nextInt(8));
            try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
                socket.getOutputStream().write(hello);
                socket.getOutputStream().write(request);
                assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                        .contains("its checksum does not match");
            }
        }
        assertThat(heard).isEmpty();
    }

    @Test
    void aCallWhoseFrameIsDamagedOnItsWayMayBeTriedAgain() throws IOException {
        byte[] request = frame(ECHO.id(), ECHO.request(), new Text("some text"));
        request[request.length - 1] ^= 1;
        try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
            socket.getOutputStream().write(frame(0, Hello.METHOD.request(), Hello.ofClient("key")));
            socket.getOutputStream().write(request);
            ByteBuf answers = Unpooled.wrappedBuffer(socket.getInputStream().readAllBytes());
            answers.skipBytes(answers.readInt()).skipBytes(Integer.BYTES + Frames.MIN_BYTES);

            assertThat(Frames.PROBLEM.decode(answers).code()).isEqualTo(ErrorCode.UNAVAILABLE);
        }
    }

    private static <T> byte[] frame(int method, Codec<T> codec, T value) {
        ByteBuf frame = Frames.encode(ByteBufAllocator.DEFAULT, Frames.REQUEST, method, method, codec, value);
        byte[] bytes = ByteBufUtil.getBytes(frame);
        frame.release();
        return bytes;
    }

    private static Problem problemOf(CompletableFuture<?> call) {
        return call.handle((_, failure) -> TidewaterException.from(failure).problem())
                .join();
    }
}

package io.tidewater.scan.engine.duck;

import io.tidewater.scan.engine.EngineLauncher;
import io.tidewater.scan.engine.LowPriority;
import io.tidewater.scan.engine.wire.EngineSocket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * The engine process, with the arguments that {@link EngineLauncher} gives it. It ends with its standard input, which the
 * system closes however the node ends. Anything unforeseen ends it too, since the node starts another.
 * A byte on that input asks it to get rid of its spill files.
 */
public final class EngineMain {
    /** DuckDB recurses over expressions, and on a usual stack a deep one would crash the process. */
    private static final long STACK_BYTES = 64 << 20;

    private static final int BACKLOG = 4096;

    private final MemoryCeiling ceiling;

    /** The node bounds the statements, and so the threads. */
    private final Executor threads;

    /** For long queries, and for the threads that any large statement is lent. */
    private final Executor yielding;

    private final CompletableFuture<Databases> opened = new CompletableFuture<>();

    private EngineMain(long maxBytes) {
        ceiling = new MemoryCeiling(maxBytes);
        threads = ceiling.sparing(Executors.newCachedThreadPool(
                Thread.ofPlatform().name("engine-", 0).stackSize(STACK_BYTES).factory()));
        yielding = ceiling.sparing(Executors.newCachedThreadPool(LowPriority.threadsOf(
                Thread.ofPlatform().name("long-", 0).stackSize(STACK_BYTES).factory())));
    }

    public static void main(String[] arguments) throws IOException {
        Locale.setDefault(Locale.ROOT);
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
            failure.printStackTrace(System.err);
            Runtime.getRuntime().halt(1);
        });
        volunteerForOomKiller();
        Path socket = Path.of(arguments[0]);
        EngineMain main = new EngineMain(Long.parseLong(arguments[6]));
        main.start(socket, arguments);
        while (System.in.read() >= 0) {
            main.opened.join().renewOn(main.threads);
        }
        EngineLauncher.removeSocket(socket);
        Runtime.getRuntime().halt(0);
    }

    private void start(Path socket, String[] arguments) {
        threads.execute(() -> {
            Duck.Library.load(Path.of(arguments[1]));
            long memoryBytes = Long.parseLong(arguments[3]);
            Databases database = new Databases(
                    () -> new Database(
                            Path.of(arguments[2]),
                            memoryBytes,
                            Integer.parseInt(arguments[4]),
                            Long.parseLong(arguments[5]),
                            yielding),
                    memoryBytes);
            opened.complete(database);
            try {
                ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)
                        .bind(UnixDomainSocketAddress.of(socket), BACKLOG);
                System.out.println(EngineLauncher.READY);
                serveOne(server, database);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** The thread that accepts a statement runs it, which spares it one wait for another thread. */
    private void serveOne(ServerSocketChannel server, Databases database) {
        try {
            EngineSocket socket = new EngineSocket(server.accept());
            threads.execute(() -> serveOne(server, database));
            EngineCall.serve(socket, database, ceiling, threads, yielding);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** If the machine runs out of memory first, Linux should end this process rather than the node. */
    private static void volunteerForOomKiller() {
        try {
            Files.writeString(Path.of("/proc/self/oom_score_adj"), "1000");
        } catch (IOException _) {
            // Other systems have no such choice.
        }
    }
}

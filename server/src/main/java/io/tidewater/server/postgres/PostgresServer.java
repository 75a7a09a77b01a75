package io.tidewater.server.postgres;

import io.tidewater.server.auth.ScramKeys;
import io.tidewater.server.postgres.session.PostgresSession;
import io.tidewater.server.postgres.wire.FrontendMessage;
import io.tidewater.server.postgres.wire.MemoryReservation;
import io.tidewater.server.postgres.wire.MessageReader;
import io.tidewater.server.postgres.wire.MessageWriter;
import io.tidewater.server.postgres.wire.PostgresException;
import io.tidewater.server.postgres.wire.SqlState;
import io.tidewater.server.service.Services;
import io.tidewater.server.service.StallTimeouts;
import io.tidewater.spi.node.HeapBudget;
import io.tidewater.spi.node.MemoryShare;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.Origin;
import io.tidewater.spi.task.Threads;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.SecureRandom;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Listens for PostgreSQL's clients. Each connection has a virtual thread, which reads its socket and sends its
 * results, so a client that reads slowly holds back its own query and no other. Statements are planned by workers.
 */
public final class PostgresServer implements AutoCloseable {
    private static final Setting<Integer> MAX_CONNECTIONS =
            Setting.count("postgres.max_connections", 200, "PostgreSQL connections that a node serves at once");
    private static final Setting<Long> STATEMENT_MILLIS = Setting.millis(
            "postgres.statement_timeout",
            "5m",
            "How long a PostgreSQL statement or cursor may last, until the connection sets its own statement_timeout");
    public static final List<Setting<?>> SETTINGS = List.of(MAX_CONNECTIONS, STATEMENT_MILLIS);

    private static final Logger LOG = LoggerFactory.getLogger(PostgresServer.class);
    private static final int CANCEL_REQUEST = 80_877_102;
    private static final int TLS_REQUEST = 80_877_103;
    private static final int GSS_REQUEST = 80_877_104;
    private static final long LOGIN_MILLIS = 20_000;
    private static final int MAX_LOGGING_IN = 256;
    private static final long ACCEPT_PAUSE_NANOS = 100_000_000;

    /** With what they borrow, connections hold at most so many of their shares, or else one COPY beside its message. */
    private static final int MAX_SHARES = 6;

    private static final long LARGEST_COPY_BYTES = 160L << 20;

    /** How often a silent client is looked at. */
    private static final int CHECK_MILLIS = 500;

    private record Client(
            Socket socket, PostgresSession session, MessageReader in, MessageWriter out, MemoryReservation memory) {}

    private final Services services;
    private final ScramKeys keys;
    private final Supplier<Optional<SSLContext>> tls;
    private final long statementMillis;
    private final Semaphore places;
    private final long pauseMillis;
    private final HeapBudget budget;
    private final ServerSocket listener;
    private final SecureRandom random = new SecureRandom();
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final SequencedSet<Socket> loggingIn = new LinkedHashSet<>();
    private final Map<Long, Client> byCancelKey = new ConcurrentHashMap<>();
    private final Threads watcher = Threads.platform("postgres-stalls", 1);

    /** Only the watcher uses it. */
    private long seenRefusals;

    /** While {@code tls} gives a context, clients must use it. */
    public PostgresServer(
            NodeContext node,
            InetSocketAddress address,
            Services services,
            ScramKeys keys,
            Supplier<Optional<SSLContext>> tls) {
        this.services = services;
        this.keys = keys;
        this.tls = tls;
        statementMillis = node.settings().get(STATEMENT_MILLIS);
        places = new Semaphore(node.settings().get(MAX_CONNECTIONS));
        pauseMillis = node.settings().get(StallTimeouts.TIMEOUT);
        long shareBytes = node.bytesFor(MemoryShare.POSTGRES_CONNECTIONS);
        budget = node.memory().newBudget(shareBytes, Math.max(LARGEST_COPY_BYTES, MAX_SHARES * shareBytes));
        try {
            listener = new ServerSocket(address.getPort(), MAX_LOGGING_IN, address.getAddress());
        } catch (IOException e) {
            throw new UncheckedIOException(
                    new IOException("Cannot listen on %s: %s".formatted(address, e.getMessage()), e));
        }
        node.metrics().gauge("postgres_connections", "PostgreSQL clients that are logged in", byCancelKey::size);
        node.metrics()
                .gauge(
                        "postgres_memory_bytes",
                        "PostgreSQL messages, prepared statements and rows of COPY and blocks",
                        budget::usedBytes);
        node.background().repeat("Dropping stalled PostgreSQL clients", watcher, CHECK_MILLIS, this::dropStalled);
        Thread.ofPlatform().name("postgres-listener").daemon().start(this::acceptAll);
    }

    int port() {
        return listener.getLocalPort();
    }

    @Override
    public void close() {
        closeQuietly(listener);
        sockets.forEach(PostgresServer::closeQuietly);
        byCancelKey.values().forEach(client -> client.session().cancel());
        watcher.close();
    }

    /** A client may sit on an open block, or read slowly, for as long as nobody else lacks the memory that it holds. */
    private void dropStalled() {
        long refusals = budget.refusals();
        boolean wanted = refusals > seenRefusals;
        seenRefusals = refusals;
        for (Client client : byCancelKey.values()) {
            long blockedMillis = client.out().blockedMillis();
            boolean hoards = client.memory().connectionHoldsMuch()
                    && Math.max(blockedMillis, client.in().idleMillis()) >= pauseMillis;
            if ((wanted && hoards)
                    || blockedMillis
                            >= Math.max(2 * pauseMillis, client.session().timeoutMillis())) {
                closeQuietly(client.socket());
            }
        }
    }

    private void acceptAll() {
        ThreadFactory threads = Thread.ofVirtual().name("postgres-", 1).factory();
        while (!listener.isClosed()) {
            try {
                Socket socket = listener.accept();
                beginLogin(socket);
                threads.newThread(() -> serve(socket)).start();
            } catch (IOException e) {
                LOG.debug("No PostgreSQL connection could be accepted", e);
                LockSupport.parkNanos(ACCEPT_PAUSE_NANOS);
            }
        }
    }

    /** The oldest makes room, so that sockets that say nothing cannot keep a login or a cancel request out. */
    private synchronized void beginLogin(Socket socket) {
        if (loggingIn.size() == MAX_LOGGING_IN) {
            closeQuietly(loggingIn.removeFirst());
        }
        loggingIn.add(socket);
        sockets.add(socket);
        CompletableFuture.delayedExecutor(LOGIN_MILLIS, TimeUnit.MILLISECONDS).execute(() -> {
            if (endLogin(socket) || listener.isClosed()) {
                closeQuietly(socket);
            }
        });
    }

    private synchronized boolean endLogin(Socket socket) {
        return loggingIn.remove(socket);
    }

    private void serve(Socket plain) {
        try (plain;
                MemoryReservation memory = new MemoryReservation(budget)) {
            plain.setTcpNoDelay(true);
            plain.setKeepAlive(true);
            greet(plain, memory);
        } catch (IOException | UncheckedIOException e) {
            LOG.debug("A PostgreSQL connection ended", e);
        } finally {
            endLogin(plain);
            sockets.remove(plain);
        }
    }

    private void greet(Socket plain, MemoryReservation memory) throws IOException {
        Optional<SSLContext> context = tls.get();
        Socket socket = plain;
        try {
            // Nothing is read ahead, since bytes that came before the handshake must not pass for encrypted ones.
            FrontendMessage first = new MessageReader(socket.getInputStream(), memory, LOGIN_MILLIS).startup();
            int code = first.integer();
            while (!(socket instanceof SSLSocket) && (code == TLS_REQUEST || code == GSS_REQUEST)) {
                boolean agreed = code == TLS_REQUEST && context.isPresent();
                plain.getOutputStream().write(agreed ? 'S' : 'N');
                socket = agreed ? context.get().getSocketFactory().createSocket(plain, null, true) : plain;
                first = new MessageReader(socket.getInputStream(), memory, LOGIN_MILLIS).startup();
                code = first.integer();
            }
            if (code == CANCEL_REQUEST) {
                long key = (long) first.integer() << 32 | Integer.toUnsignedLong(first.integer());
                Optional.ofNullable(byCancelKey.get(key))
                        .ifPresent(client -> client.session().cancel());
                return;
            }
            if (context.isPresent() && !(socket instanceof SSLSocket)) {
                throw SqlState.INVALID_AUTHORIZATION.error("This cluster needs TLS; connect with sslmode=verify-full");
            }
            MessageReader in = new MessageReader(new BufferedInputStream(socket.getInputStream()), memory, pauseMillis);
            MessageWriter out = new MessageWriter(socket.getOutputStream());
            Login login = Login.perform(code, first, keys, in, out);
            endLogin(plain);
            Socket agreed = socket;
            in.switchTimeoutBy(isOn -> agreed.setSoTimeout(isOn ? CHECK_MILLIS : 0));
            converse(plain, login, in, out, memory);
        } catch (PostgresException e) {
            new MessageWriter(socket.getOutputStream()).fatal(e);
        } catch (ProtocolException e) {
            new MessageWriter(socket.getOutputStream())
                    .fatal(SqlState.PROTOCOL_VIOLATION.error(String.valueOf(e.getMessage())));
        }
    }

    private void converse(Socket plain, Login login, MessageReader in, MessageWriter out, MemoryReservation memory)
            throws IOException {
        if (!places.tryAcquire()) {
            throw SqlState.TOO_MANY_CONNECTIONS.error(
                    "This node has all the connections that %s allows".formatted(MAX_CONNECTIONS.key()));
        }
        // Its first half is shown as a process ID, which is positive.
        long cancelKey = random.nextLong() >>> 1;
        Origin origin = new Origin(plain.getInetAddress(), login.settings().get("application_name"));
        Supplier<Access> access = () -> login.access().get().from(origin);
        try (PostgresSession session =
                new PostgresSession(services, access, login.settings(), statementMillis, memory, in::turn, (int)
                        (cancelKey >> Integer.SIZE))) {
            byCancelKey.put(cancelKey, new Client(plain, session, in, out, memory));
            out.send('K', body -> body.writeLong(cancelKey));
            new MessageLoop(session, in, out, memory, services.calls()).run();
        } finally {
            byCancelKey.remove(cancelKey);
            places.release();
        }
    }

    private static void closeQuietly(Closeable socket) {
        try {
            socket.close();
        } catch (IOException e) {
            LOG.debug("A socket did not close cleanly", e);
        }
    }
}

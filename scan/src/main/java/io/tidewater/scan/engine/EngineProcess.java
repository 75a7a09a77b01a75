package io.tidewater.scan.engine;

import io.tidewater.scan.engine.wire.EngineSocket;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One life of the engine process, and the statements that are in it. */
final class EngineProcess {
    private static final Logger LOG = LoggerFactory.getLogger(EngineProcess.class);

    /** The JVM's own when its heap is full, and those of SIGHUP, SIGINT, SIGKILL and SIGTERM. */
    private static final int HEAP_FULL_STATUS = 3;

    private static final Set<Integer> STOPPED_STATUSES = Set.of(129, 130, 137, 143);

    /** A crashing JVM may take a moment to write its report. */
    private static final long DYING_MILLIS = 2_000;

    /** Of two that run out of memory together, the second to say so must not seem to have been alone. */
    private static final long HEAVY_LINGERS_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Of two that run out of spill space together, each may have freed its own before the other looks. */
    private static final long SPILL_LINGERS_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Process process;
    private final Path socket;
    private final Path spill;
    private final long maxBytes;
    private final Leftovers leftovers;
    private final AtomicLong spillRefusedAtNanos = new AtomicLong(System.nanoTime() - SPILL_LINGERS_NANOS);

    /** Those that were lost stay, so that each is judged against the same set of concurrent statements. */
    private final Set<EngineAttempt> attempts = ConcurrentHashMap.newKeySet();

    private final AtomicReference<EngineFailure.@Nullable Cause> knownCause = new AtomicReference<>();
    private final CompletableFuture<EngineFailure.Cause> ended = new CompletableFuture<>();
    private volatile long heavyGoneAtNanos = System.nanoTime();

    EngineProcess(Process process, Path socket, Path spill, long maxBytes) {
        this.maxBytes = maxBytes;
        this.leftovers = new Leftovers(this::residentBytes, maxBytes);
        this.process = process;
        this.socket = socket;
        this.spill = spill;
    }

    /** Passes on what the process prints until it has ended, and returns why it did. */
    EngineFailure.Cause follow(Runnable onReady) {
        try (BufferedReader lines = process.inputReader()) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                if (line.equals(EngineLauncher.READY)) {
                    leftovers.begin();
                    onReady.run();
                    continue;
                }
                // An allocation that fails in a function of the C API aborts the process.
                if (line.contains("OutOfMemory") || line.contains("bad_alloc")) {
                    knownCause.compareAndSet(null, EngineFailure.Cause.MEMORY);
                }
                LOG.warn("The SQL engine says: {}", line);
            }
        } catch (IOException _) {
            kill(EngineFailure.Cause.STOPPED);
        }
        int status = process.onExit().join().exitValue();
        EngineLauncher.removeSocket(socket);
        EngineFailure.Cause known = knownCause.get();
        if (known != null) {
            return known;
        }
        if (status == HEAP_FULL_STATUS) {
            return EngineFailure.Cause.MEMORY;
        }
        return STOPPED_STATUSES.contains(status) ? EngineFailure.Cause.STOPPED : EngineFailure.Cause.CRASH;
    }

    /** Tells its statements, once there is a successor for them to wait for. */
    void announceEnd(EngineFailure.Cause cause) {
        ended.complete(cause);
    }

    void kill(EngineFailure.Cause cause) {
        knownCause.compareAndSet(null, cause);
        process.toHandle().destroyForcibly();
    }

    /** The attempt must then be released, refused or lost. */
    EngineSocket connect(EngineAttempt attempt) throws IOException {
        EngineSocket connection = new EngineSocket(SocketChannel.open(UnixDomainSocketAddress.of(socket)));
        attempt.connected(connection, leftovers.areLarge());
        attempts.add(attempt);
        return connection;
    }

    void release(EngineAttempt attempt) {
        if (!attempt.isCancelled() || (knownCause.get() == null && process.isAlive())) {
            attempts.remove(attempt);
        }
    }

    /** DuckDB had no memory for the statement, and lives on. */
    EngineFailure refuse(EngineAttempt attempt) {
        EngineFailure loss = lossOf(attempt, EngineFailure.Cause.REFUSED);
        if (attempt.isHeavy() && !loss.isToBlame()) {
            heavyGoneAtNanos = System.nanoTime() + HEAVY_LINGERS_NANOS;
        }
        attempts.remove(attempt);
        return loss;
    }

    /** DuckDB had no spill space for the statement. Returns whether it is to blame, which it is unless others hold some. */
    boolean refuseSpill(EngineAttempt attempt) {
        long now = System.nanoTime();
        boolean isShared = now - spillRefusedAtNanos.getAndSet(now) < SPILL_LINGERS_NANOS || holdsSpill();
        boolean isToBlame = refuse(attempt).isToBlame();
        if (isToBlame || isShared) {
            return isToBlame;
        }
        LockSupport.parkNanos(SPILL_LINGERS_NANOS);
        return spillRefusedAtNanos.get() == now;
    }

    synchronized void retireSpillFiles() {
        try {
            process.getOutputStream().write('\n');
            process.getOutputStream().flush();
        } catch (IOException _) {
            // It has ended, and its files go before the next starts.
        }
    }

    /** DuckDB deletes a file with its last block, and a statement's blocks go before it reports its failure. */
    private boolean holdsSpill() {
        try (Stream<Path> files = Files.list(spill)) {
            return files.anyMatch(file -> file.toFile().length() > 0);
        } catch (IOException _) {
            return true;
        }
    }

    /** The connection broke. A process that does that and lives on cannot be reached, and is replaced too. */
    EngineFailure lose(EngineAttempt attempt) {
        if (ended.copy()
                        .completeOnTimeout(null, DYING_MILLIS, TimeUnit.MILLISECONDS)
                        .join()
                == null) {
            kill(EngineFailure.Cause.STOPPED);
        }
        EngineFailure.Cause cause = ended.join();
        return lossOf(attempt, attempts.contains(attempt) ? cause : EngineFailure.Cause.STOPPED);
    }

    /** Ends the process if it has outgrown its limit, or if a cancelled statement will not stop. */
    void tick() {
        if (knownCause.get() != null) {
            return;
        }
        attempts.forEach(EngineAttempt::tick);
        if (leftovers.measure() > maxBytes) {
            LOG.warn("Ending the SQL engine, which has passed its limit of {} MiB", maxBytes >> 20);
            kill(EngineFailure.Cause.MEMORY);
        } else if (attempts.stream().anyMatch(EngineAttempt::isStuck)) {
            LOG.warn("Ending the SQL engine, since a cancelled statement does not stop");
            kill(EngineFailure.Cause.STOPPED);
        }
    }

    long residentBytes() {
        return ProcessMemory.of(process.pid()).residentBytes();
    }

    long pid() {
        return process.pid();
    }

    private EngineFailure lossOf(EngineAttempt attempt, EngineFailure.Cause cause) {
        List<EngineAttempt> others = attempts.stream()
                .filter(other -> !other.equals(attempt) && !other.goesWith(attempt))
                .toList();
        EngineFailure.Company company;
        if (others.stream().anyMatch(EngineAttempt::isSuspect) && cause != EngineFailure.Cause.REFUSED) {
            company = EngineFailure.Company.SUSPECT;
        } else if (heavyGoneAtNanos - System.nanoTime() > 0 || EngineAttempt.areHeavy(others)) {
            company = EngineFailure.Company.HEAVY;
        } else if (cause == EngineFailure.Cause.MEMORY && attempt.metLeftovers()) {
            company = EngineFailure.Company.LEFTOVERS;
        } else {
            company = others.isEmpty() ? EngineFailure.Company.NONE : EngineFailure.Company.LIGHT;
        }
        return new EngineFailure(cause, attempt.isHeavy(), company);
    }
}

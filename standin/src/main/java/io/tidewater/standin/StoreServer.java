package io.tidewater.standin;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A stand-in for S3: buckets in one folder, with faults that can be changed while it runs. */
public final class StoreServer implements AutoCloseable {
    private static final int CONNECTION_BACKLOG = 4_096;

    /** A second bucket that it always has, for files to import and export. */
    public static final String FILES_BUCKET = "files";

    static {
        // The JDK's server takes these only as system properties, which it reads once.
        System.setProperty("sun.net.httpserver.nodelay", "true");
        System.setProperty("sun.net.httpserver.maxIdleConnections", "16384");
        System.setProperty("sun.net.httpserver.idleInterval", "120");
    }

    public record Options(
            Path directory, InetSocketAddress address, String bucket, String accessKey, String secretKey) {
        /** Leaves the keys out. */
        @Override
        public String toString() {
            return "%s at %s".formatted(directory, address);
        }

        public Options {
            if (address.isUnresolved()) {
                throw new IllegalArgumentException("Unknown host " + address.getHostString());
            }
            if (!bucket.matches("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]")) {
                throw new IllegalArgumentException("A bucket's name has 3 to 63 of a-z, 0-9, '.' and '-'");
            }
            if (accessKey.isEmpty() || accessKey.contains("/") || secretKey.isEmpty()) {
                throw new IllegalArgumentException("The store needs an access key without '/', and a secret key");
            }
        }

        /** The bucket {@code tidewater} on loopback. Port 0 is any free port. */
        public static Options onLoopback(Path directory, int port, String accessKey, String secretKey) {
            InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
            return new Options(directory, address, "tidewater", accessKey, secretKey);
        }
    }

    private final Bandwidth link = new Bandwidth();
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<String, Bucket> buckets = new LinkedHashMap<>();
    private final HttpServer server;

    private StoreServer(Options options, boolean hasControls) throws IOException {
        try {
            buckets.put(options.bucket(), new Bucket(options.directory()));
            if (!options.bucket().equals(FILES_BUCKET)) {
                buckets.put(FILES_BUCKET, new Bucket(options.directory().resolve(FILES_BUCKET)));
            }
            server = listen(options.address());
        } catch (IOException e) {
            closeBuckets();
            throw e;
        }
        Map<String, S3Operations> operations = new LinkedHashMap<>();
        buckets.forEach((name, bucket) -> operations.put(name, new S3Operations(name, bucket, link::faults)));
        server.setExecutor(executor);
        RequestCounts counts = new RequestCounts();
        server.createContext("/", new S3Handler(options, operations, link, counts, executor));
        if (hasControls) {
            ControlHandler control = new ControlHandler(link, counts, options);
            server.createContext("/_faults", control);
            server.createContext("/_requests", control);
        }
        server.start();
    }

    /** Returns once it serves. */
    public static StoreServer start(Options options) throws IOException {
        return new StoreServer(options, true);
    }

    /** Without {@code /_faults} and {@code /_requests}, which on loopback are open to every user of the machine. */
    public static StoreServer startPrivate(Options options) throws IOException {
        return new StoreServer(options, false);
    }

    public String url() {
        String host = server.getAddress().getAddress().getHostAddress();
        return "http://" + (host.contains(":") ? "[" + host + "]" : host) + ":" + port();
    }

    public int port() {
        return server.getAddress().getPort();
    }

    /** Does what {@code PUT /_faults} does. */
    public void setFaults(Faults faults) {
        link.setFaults(faults);
    }

    /** Drops the requests in flight. All that was acknowledged is on disk already. */
    @Override
    public void close() {
        server.stop(0);
        executor.shutdownNow();
        executor.close();
        try {
            closeBuckets();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static HttpServer listen(InetSocketAddress address) throws IOException {
        try {
            return HttpServer.create(address, CONNECTION_BACKLOG);
        } catch (IOException e) {
            throw new IOException("Cannot listen on %s: %s".formatted(address, e.getMessage()), e);
        }
    }

    private void closeBuckets() throws IOException {
        for (Bucket bucket : buckets.values()) {
            bucket.close();
        }
    }
}

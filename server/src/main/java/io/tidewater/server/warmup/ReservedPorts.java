package io.tidewater.server.warmup;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.IOUtils;

/**
 * Holds ports that must be known before their servers start. A socket that is bound and does not listen takes no connection. It keeps
 * the system from giving its port out, while a server that names the port with {@code SO_REUSEADDR} can still listen on it.
 */
public final class ReservedPorts implements AutoCloseable {
    private static final int ATTEMPTS = 1_000;
    private static final int LAST_PORT = 65_535;

    private final List<Socket> held = new ArrayList<>();

    /** The first of some consecutive ports, in the range that the system gives out, where no other server expects its own. */
    public int reserve(int count) throws IOException {
        int earlier = held.size();
        for (int attempt = 1; ; attempt++) {
            try {
                int first = hold(0);
                for (int offset = 1; offset < count; offset++) {
                    hold(first + offset);
                }
                return first;
            } catch (BindException e) {
                releaseFrom(earlier);
                if (attempt == ATTEMPTS) {
                    throw e;
                }
            }
        }
    }

    private int hold(int port) throws IOException {
        if (port > LAST_PORT) {
            throw new BindException("There is no port " + port);
        }
        Socket socket = new Socket();
        held.add(socket);
        socket.bind(new InetSocketAddress(port));
        // Only now, so that two processes cannot reserve the same port.
        socket.setReuseAddress(true);
        return socket.getLocalPort();
    }

    private void releaseFrom(int index) {
        while (held.size() > index) {
            IOUtils.closeQuietly(held.removeLast());
        }
    }

    @Override
    public void close() {
        releaseFrom(0);
    }
}

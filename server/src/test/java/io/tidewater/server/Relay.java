package io.tidewater.server;

import io.tidewater.spi.testing.TestPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;

/** A second way to a server on loopback. Once it is closed, new connections are refused, since no other test is given its port. */
final class Relay implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(TestPorts.take(1), 0, InetAddress.getLoopbackAddress());

    Relay(String targetUrl) throws IOException {
        int port = URI.create(targetUrl).getPort();
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket caller = listener.accept();
                    Socket target = new Socket(InetAddress.getLoopbackAddress(), port);
                    carry(caller, target);
                    carry(target, caller);
                }
            } catch (IOException _) {
                // The relay is closed.
            }
        });
    }

    String url() {
        return "http://127.0.0.1:" + listener.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private static void carry(Socket from, Socket to) {
        Thread.startVirtualThread(() -> {
            try (from;
                    to) {
                from.getInputStream().transferTo(to.getOutputStream());
            } catch (IOException _) {
                // One side has hung up.
            }
        });
    }
}

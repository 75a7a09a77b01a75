package io.tidewater.bench.peak;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidewater.bench.workload.Target;
import io.tidewater.core.wire.Network;
import io.tidewater.core.wire.Tls;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/** One HTTP connection, spoken by hand, since the JDK's client costs several times what the node does. */
final class HttpAsker implements Asker {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int TIMEOUT_MILLIS = 60_000;
    private static final String LENGTH = "content-length:";

    /** The node's own error, after which the connection can go on. */
    static final class ErrorAnswer extends IOException {
        private static final long serialVersionUID = 1;

        ErrorAnswer(String message) {
            super(message);
        }
    }

    private final Socket socket;
    private final DataInputStream in;
    private final String head;
    private boolean isOpen = true;

    HttpAsker(Target target, String address) throws IOException {
        InetSocketAddress node = Network.parseAddress(address);
        socket = target.usesTls()
                ? Tls.forHttpClient(target.caFile())
                        .getSocketFactory()
                        .createSocket(node.getHostString(), node.getPort())
                : new Socket(node.getHostString(), node.getPort());
        if (socket instanceof SSLSocket secure) {
            SSLParameters parameters = secure.getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("HTTPS");
            secure.setSSLParameters(parameters);
        }
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(TIMEOUT_MILLIS);
        in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        head = " HTTP/1.1\r\nhost: " + address + "\r\ncontent-type: application/json\r\n"
                + (target.key() == null ? "" : "authorization: Bearer " + target.key() + "\r\n");
    }

    @Override
    public Answer ask(PeakRead read) throws IOException {
        return ask(read, TIMEOUT_MILLIS / 2);
    }

    Answer ask(PeakRead read, long timeoutMillis) throws IOException {
        List<Object> params = new ArrayList<>(read.params());
        params.replaceAll(value -> value instanceof Number ? value : PeakRead.textOf(value));
        Map<String, Object> query = Map.of(
                "sql", read.sql(), "params", params, "after", read.after().toString(), "timeout_ms", timeoutMillis);
        Answer answer = Answer.EMPTY;
        for (JsonNode row : post("/v1/sql", query).path("rows")) {
            answer = answer.plusRow(row.path(1).asLong(), row.path(2).asLong());
        }
        return answer;
    }

    JsonNode post(String path, Object value) throws IOException {
        String body = JSON.writeValueAsString(value);
        socket.getOutputStream()
                .write(("POST " + path + head + LENGTH + body.length() + "\r\n\r\n" + body).getBytes(US_ASCII));

        String status = line();
        int length = 0;
        for (String header = line(); !header.isEmpty(); header = line()) {
            isOpen &= !header.equalsIgnoreCase("connection: close");
            if (header.regionMatches(true, 0, LENGTH, 0, LENGTH.length())) {
                length = Integer.parseInt(header.substring(LENGTH.length()).strip());
            }
        }
        byte[] bytes = new byte[length];
        in.readFully(bytes);
        if (!status.contains(" 200 ")) {
            throw new ErrorAnswer(status + " " + new String(bytes, UTF_8));
        }
        return JSON.readTree(bytes);
    }

    @Override
    public boolean isOpen() {
        return isOpen;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private String line() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = in.readUnsignedByte(); next != '\n'; next = in.readUnsignedByte()) {
            line.append((char) next);
        }
        return line.toString().strip();
    }
}

package io.tidewater.server.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.server.auth.ScramKeys;
import io.tidewater.server.postgres.wire.FrontendMessage;
import io.tidewater.server.postgres.wire.MessageReader;
import io.tidewater.server.postgres.wire.MessageWriter;
import io.tidewater.server.postgres.wire.SqlState;
import io.tidewater.spi.sql.Access;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a client's startup message and password have established.
 *
 * @param settings by their names in lower case
 * @param access gives the key's rights as they are now, and fails once it is revoked
 */
record Login(Map<String, String> settings, Supplier<Access> access) {
    private static final int VERSION = 3 << 16;
    private static final String DATABASE = "tidewater";
    private static final Pattern OPTION = Pattern.compile("\\s*(?:-c\\s*|--)([^=\\s]+)=((?:\\\\.|[^\\s\\\\])*+)\\s*");
    private static final int AUTHENTICATION_OK = 0;
    private static final int SASL = 10;
    private static final int SASL_CONTINUE = 11;
    private static final int SASL_FINAL = 12;

    static Login perform(int version, FrontendMessage startup, ScramKeys keys, MessageReader in, MessageWriter out)
            throws IOException {
        if (version >> 16 != VERSION >> 16) {
            throw SqlState.NOT_SUPPORTED.error("This server speaks version 3.0 of the protocol");
        }
        Map<String, String> settings = new HashMap<>();
        Map<String, String> given = new HashMap<>();
        for (String name = startup.string(); !name.isEmpty(); name = startup.string()) {
            given.put(name, startup.string());
        }
        // JDBC sends its JVM's zone unasked, in just this way, and goes by the UTC that it is told. Any other is a
        // wish.
        if ("ISO".equals(given.get("DateStyle"))) {
            given.remove("TimeZone");
        }
        given.forEach((name, value) -> settings.put(name.toLowerCase(Locale.ROOT), value));
        startup.end();
        declineExtensions(version, settings, out);
        Supplier<Access> access = keys.required() ? authenticate(keys, in, out) : keys::everything;
        out.send('R', body -> body.writeInt(AUTHENTICATION_OK));

        // A client that names no database asks for the one that is called like its user.
        String user = settings.remove("user");
        String database = settings.remove("database");
        if (database != null && !database.equals(DATABASE) && !database.equals(user)) {
            throw SqlState.UNKNOWN_DATABASE.error("The only database is " + DATABASE);
        }
        String options = settings.remove("options");
        if (options != null) {
            addOptions(options, settings);
        }
        return new Login(settings, access);
    }

    private static void declineExtensions(int version, Map<String, String> settings, MessageWriter out) {
        List<String> extensions = settings.keySet().stream()
                .filter(name -> name.startsWith("_pq_."))
                .toList();
        if (version != VERSION || !extensions.isEmpty()) {
            extensions.forEach(settings::remove);
            out.send('v', body -> {
                body.writeInt(VERSION).writeInt(extensions.size());
                extensions.forEach(name -> MessageWriter.writeString(body, name));
            });
        }
    }

    private static void addOptions(String options, Map<String, String> settings) {
        Matcher option = OPTION.matcher(options.strip());
        while (option.regionStart() < option.regionEnd()) {
            if (!option.lookingAt()) {
                throw SqlState.SYNTAX_ERROR.error("The connection's options must each be -c name=value");
            }
            settings.put(
                    option.group(1).toLowerCase(Locale.ROOT).replace('-', '_'),
                    option.group(2).replaceAll("\\\\(.)", "$1"));
            option.region(option.end(), option.regionEnd());
        }
    }

    private static Supplier<Access> authenticate(ScramKeys keys, MessageReader in, MessageWriter out)
            throws IOException {
        if (!keys.areKnown()) {
            throw SqlState.CANNOT_CONNECT_NOW.error("This node is starting, or cannot prove that its keys are current");
        }
        out.send(
                'R',
                body -> MessageWriter.writeString(body.writeInt(SASL), Scram.MECHANISM)
                        .writeByte(0));
        FrontendMessage initial = answer(in, out);
        ByteBuffer clientFirst = initial.string().equals(Scram.MECHANISM) ? initial.value() : null;
        if (clientFirst == null) {
            throw SqlState.INVALID_AUTHORIZATION.error("Log in with " + Scram.MECHANISM);
        }
        Scram scram = new Scram(FrontendMessage.decode(clientFirst), keys.salt());
        out.send('R', body -> body.writeInt(SASL_CONTINUE).writeCharSequence(scram.serverFirst(), UTF_8));
        Scram.Proved proved =
                scram.finish(FrontendMessage.decode(answer(in, out).rest()), keys.verifiers());
        out.send('R', body -> body.writeInt(SASL_FINAL).writeCharSequence(proved.serverFinal(), UTF_8));
        ScramKeys.Verifier verifier = proved.verifier();
        return () -> {
            if (!keys.isCurrent(verifier)) {
                throw SqlState.INVALID_AUTHORIZATION.error("This connection's API key has been revoked");
            }
            return verifier.access();
        };
    }

    private static FrontendMessage answer(MessageReader in, MessageWriter out) throws IOException {
        out.flush();
        FrontendMessage message = in.login();
        if (message.type() != 'p') {
            throw SqlState.PROTOCOL_VIOLATION.error("Expected a password message");
        }
        return message;
    }
}

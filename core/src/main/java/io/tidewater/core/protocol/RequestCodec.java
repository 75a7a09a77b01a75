package io.tidewater.core.protocol;

import io.netty.buffer.ByteBuf;
import io.tidewater.core.Level;
import io.tidewater.core.Token;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Records;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A query's components in order, as {@link WireFields}. Each parameter starts with a letter for its type. */
final class RequestCodec implements Codec<QueryRequest> {
    private static final Level[] LEVELS = Level.values();
    private static final int NO_LEVEL = -1;

    @Override
    public void encode(QueryRequest request, ByteBuf out) {
        writeStatement(request, out);
        ProducerSequence sequence = request.sequence();
        WireFields.writeList(out, request.after(), RequestCodec::writeToken);
        WireFields.writeList(out, request.at(), RequestCodec::writeToken);
        out.writeBoolean(request.staleOk()).writeByte(request.level().ordinal()).writeInt(request.timeoutMillis());
        WireFields.writeList(out, request.since(), RequestCodec::writeToken);
        out.writeByte(request.follow() == null ? NO_LEVEL : request.follow().ordinal());
        // Clients of 0.4.0 end here.
        if (request.changes() || request.withoutErased() || request.withoutExpired() || sequence != null) {
            out.writeBoolean(request.changes()).writeBoolean(request.withoutErased());
        }
        // Those of 0.5.0 end here. Its nodes pass over what follows.
        if (request.withoutExpired() || sequence != null) {
            out.writeBoolean(request.withoutExpired());
        }
        if (sequence != null) {
            WireFields.writeText(out, sequence.producer());
            out.writeLong(sequence.sequence())
                    .writeInt(sequence.generation())
                    .writeLong(sequence.incarnation())
                    .writeLong(sequence.tableId());
        }
    }

    static void writeStatement(QueryRequest request, ByteBuf out) {
        WireFields.writeText(out, request.sql());
        WireFields.<@Nullable Object>writeList(out, request.params(), RequestCodec::writeParameter);
    }

    @Override
    public QueryRequest decode(ByteBuf in) {
        return new QueryRequest(
                WireFields.readText(in),
                readParameters(in),
                WireFields.readList(in, RequestCodec::readToken),
                WireFields.readList(in, RequestCodec::readToken),
                in.readBoolean(),
                LEVELS[in.readByte()],
                in.readInt(),
                WireFields.readList(in, RequestCodec::readToken),
                levelOrNull(in.readByte()),
                in.isReadable() && in.readBoolean(),
                in.isReadable() && in.readBoolean(),
                in.isReadable() && in.readBoolean(),
                in.isReadable()
                        ? new ProducerSequence(
                                WireFields.readText(in), in.readLong(), in.readInt(), in.readLong(), in.readLong())
                        : null);
    }

    private static @Nullable Level levelOrNull(int code) {
        return code == NO_LEVEL ? null : LEVELS[code];
    }

    private static void writeToken(ByteBuf out, Token token) {
        WireFields.writeBytes(out, token.bytes());
    }

    /** It is read at once, so that a damaged one is refused here. */
    private static Token readToken(ByteBuf in) {
        return Token.ofBytes(WireFields.readBytes(in)).checked();
    }

    private static void writeParameter(ByteBuf out, @Nullable Object value) {
        switch (value) {
            case null -> out.writeByte('n');
            case Long _, Integer _ -> out.writeByte('i').writeLong(((Number) value).longValue());
            case String text -> WireFields.writeText(out.writeByte('s'), text);
            case Double number -> out.writeByte('d').writeDouble(number);
            case LocalDate date -> out.writeByte('D').writeLong(date.toEpochDay());
            case LocalTime time -> out.writeByte('t').writeLong(time.toNanoOfDay());
            case LocalDateTime time -> writeInstant(out.writeByte('T'), time.toInstant(ZoneOffset.UTC));
            case Instant time -> writeInstant(out.writeByte('Z'), time);
            case UUID id ->
                out.writeByte('u').writeLong(id.getMostSignificantBits()).writeLong(id.getLeastSignificantBits());
            case List<?> list -> WireFields.writeList(out.writeByte('l'), list, RequestCodec::writeParameter);
            default -> WireFields.writeBytes(out.writeByte('r'), Records.toBytes(value));
        }
    }

    private static void writeInstant(ByteBuf out, Instant time) {
        out.writeLong(time.getEpochSecond()).writeInt(time.getNano());
    }

    /** The elements of all lists together are bounded as those of one are. */
    private static List<@Nullable Object> readParameters(ByteBuf in) {
        int[] elements = {0};
        return WireFields.<@Nullable Object>readList(in, _ -> {
            byte type = in.readByte();
            if (type != 'l') {
                return readSingle(type, in);
            }
            List<@Nullable Object> list = WireFields.<@Nullable Object>readList(in, _ -> readSingle(in.readByte(), in));
            elements[0] += list.size();
            WireFields.requireFew(elements[0]);
            return list;
        });
    }

    private static @Nullable Object readSingle(byte type, ByteBuf in) {
        return switch (type) {
            case 'n' -> null;
            case 'i' -> narrowed(in.readLong());
            case 's' -> WireFields.readText(in);
            case 'd' -> in.readDouble();
            case 'D' -> LocalDate.ofEpochDay(in.readLong());
            case 't' -> LocalTime.ofNanoOfDay(in.readLong());
            case 'T' -> LocalDateTime.ofEpochSecond(in.readLong(), in.readInt(), ZoneOffset.UTC);
            case 'Z' -> Instant.ofEpochSecond(in.readLong(), in.readInt());
            case 'u' -> new UUID(in.readLong(), in.readLong());
            case 'r' -> single(Records.fromClient(WireFields.readBytes(in), Object.class));
            default -> throw new IllegalArgumentException("a parameter has no known type");
        };
    }

    /** Each of many parameters could otherwise have as many parts as a whole request may. */
    private static @Nullable Object single(@Nullable Object value) {
        if (value instanceof Collection || value instanceof Map) {
            throw new IllegalArgumentException("a parameter must be a single value");
        }
        return value;
    }

    /** A whole number has the smallest type that holds it, on every interface. */
    private static Number narrowed(long number) {
        if (number == (int) number) {
            return (int) number;
        }
        return number;
    }
}

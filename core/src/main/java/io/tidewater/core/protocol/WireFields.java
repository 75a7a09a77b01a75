package io.tidewater.core.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The fields of varying size in binary queries and pages. Each starts with a 32-bit length or count. */
final class WireFields {
    /** An item can take one byte here and dozens on the heap. No statement can name this many parameters. */
    private static final int MAX_ITEMS = 500_000;

    private WireFields() {}

    static void writeBytes(ByteBuf out, byte[] bytes) {
        out.writeInt(bytes.length).writeBytes(bytes);
    }

    static byte[] readBytes(ByteBuf in) {
        byte[] bytes = new byte[readCount(in)];
        in.readBytes(bytes);
        return bytes;
    }

    static void writeText(ByteBuf out, String text) {
        writeBytes(out, text.getBytes(UTF_8));
    }

    static String readText(ByteBuf in) {
        return new String(readBytes(in), UTF_8);
    }

    static <T extends @Nullable Object> void writeList(ByteBuf out, List<T> items, BiConsumer<ByteBuf, T> writer) {
        out.writeInt(items.size());
        for (T item : items) {
            writer.accept(out, item);
        }
    }

    static <T extends @Nullable Object> List<T> readList(ByteBuf in, Function<ByteBuf, T> reader) {
        int count = readCount(in);
        if (count == 0) {
            return List.of();
        }
        requireFew(count);
        List<T> items = new ArrayList<>();
        while (items.size() < count) {
            items.add(reader.apply(in));
        }
        return items;
    }

    static void requireFew(int count) {
        if (count > MAX_ITEMS) {
            throw new IllegalArgumentException(
                    String.format(Locale.ROOT, "a list has %,d items, and the limit is %,d", count, MAX_ITEMS));
        }
    }

    private static int readCount(ByteBuf in) {
        int count = in.readInt();
        if (count < 0 || count > in.readableBytes()) {
            throw new IllegalArgumentException("a length of %s does not fit the message".formatted(count));
        }
        return count;
    }
}

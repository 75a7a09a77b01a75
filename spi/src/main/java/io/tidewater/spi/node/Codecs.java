package io.tidewater.spi.node;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.batch.ColumnBatch;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Empty;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * Plain encodings for parts and answers, of which a query has one for each node. A record in Smile takes ten times as long.
 * Each knows its own end, so they can follow one another.
 */
public final class Codecs {
    public static final Codec<Empty> NOTHING = of((_, _) -> {}, _ -> Empty.VALUE);
    public static final Codec<Long> LONG = of((value, out) -> out.writeLong(value), ByteBuf::readLong);

    public static final Codec<byte[]> BYTES = of(
            (bytes, out) -> out.writeInt(bytes.length).writeBytes(bytes),
            in -> ByteBufUtil.getBytes(in.readSlice(in.readInt())));

    public static final Codec<String> TEXT = of(
            (text, out) -> BYTES.encode(text.getBytes(StandardCharsets.UTF_8), out),
            in -> new String(BYTES.decode(in), StandardCharsets.UTF_8));

    public static final Codec<PositionRanges> RANGES = of(
            (ranges, out) -> {
                out.ensureWritable(4 + 20 * ranges.size()).writeInt(ranges.size());
                for (int range = 0; range < ranges.size(); range++) {
                    out.writeInt(ranges.partition(range))
                            .writeLong(ranges.after(range))
                            .writeLong(ranges.through(range));
                }
            },
            in -> {
                PositionRanges.Builder ranges = new PositionRanges.Builder();
                for (int left = in.readInt(); left > 0; left--) {
                    ranges.add(in.readInt(), in.readLong(), in.readLong());
                }
                return ranges.build();
            });

    public static final Codec<List<ColumnBatch>> BATCHES =
            listOf(of((batch, out) -> BYTES.encode(batch.asArray(), out), in -> ColumnBatch.of(BYTES.decode(in))));

    private Codecs() {}

    public static <T> Codec<List<T>> listOf(Codec<T> element) {
        return of(
                (list, out) -> {
                    out.writeInt(list.size());
                    list.forEach(value -> element.encode(value, out));
                },
                in -> {
                    List<T> list = new ArrayList<>();
                    for (int left = in.readInt(); left > 0; left--) {
                        list.add(element.decode(in));
                    }
                    return list;
                });
    }

    public static <T> Codec<T> of(BiConsumer<T, ByteBuf> encoder, Function<ByteBuf, T> decoder) {
        return of(encoder, decoder, _ -> 0);
    }

    public static <T> Codec<T> of(
            BiConsumer<T, ByteBuf> encoder, Function<ByteBuf, T> decoder, ToIntFunction<T> expectedBytes) {
        return new Codec<>() {
            @Override
            public int expectedBytes(T value) {
                return expectedBytes.applyAsInt(value);
            }

            @Override
            public void encode(T value, ByteBuf out) {
                encoder.accept(value, out);
            }

            @Override
            public T decode(ByteBuf in) {
                return decoder.apply(in);
            }
        };
    }
}

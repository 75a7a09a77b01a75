package io.tidewater.core.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidewater.core.Cut;
import io.tidewater.core.Floors;
import io.tidewater.core.Level;
import io.tidewater.core.Token;
import io.tidewater.core.batch.ResultColumn;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.wire.Codec;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class QueryCodecsTest {
    private static final List<ResultColumn> COLUMNS = List.of(ResultColumn.of("wh", ColumnType.decimal(20, 2)));

    private final Codec<QueryPage> sender = ClientProtocol.QUERY.response().forAnswers();
    private final Codec<QueryPage> receiver = ClientProtocol.QUERY.response().forAnswers();

    @Test
    void everyPartOfARequestArrives() {
        List<@Nullable Object> params = Arrays.asList(
                null, true, 7, 7L, 1L << 40, (short) 3, 1.5, 1.5f, new BigDecimal("1.50"), "Zürich", new byte[] {1});
        QueryRequest request = new QueryRequest(
                "SELECT 'é'",
                params,
                List.of(Token.of(1, 2, 3)),
                List.of(cut(5)),
                true,
                Level.DURABLE,
                250,
                List.of(cut(4)),
                Level.REPLICATED,
                true,
                true,
                true);
        Codec<QueryRequest> binary = ClientProtocol.QUERY.request();

        QueryRequest arrived = binary.decode(encode(binary, request));

        assertThat(arrived.params())
                .containsExactly(
                        null, true, 7, 7, 1L << 40, 3, 1.5, 1.5f, new BigDecimal("1.50"), "Zürich", new byte[] {1});
        assertThat(arrived.mapParams(_ -> null)).isEqualTo(request.mapParams(_ -> null));
    }

    @Test
    void aSharedCutCrossesAConnectionOnceEvenIfItsFirstReaderHasGone() {
        Token shared = cut(5);
        ByteBuf first = encode(sender, page(shared));
        ByteBuf second = encode(sender, page(shared));
        ByteBuf third = encode(sender, page(cut(6)));

        assertThat(first.readableBytes()).isGreaterThan(4_000);
        assertThat(second.readableBytes()).isLessThan(20);
        receiver.passBy(first);
        assertThat(receiver.decode(second)).isEqualTo(page(shared));
        assertThat(receiver.decode(third)).isEqualTo(page(cut(6)));
    }

    @Test
    void everyPartOfAHeadArrives() {
        QueryPage.Head head = new QueryPage.Head(
                COLUMNS,
                cut(5),
                List.of(new Laggard("t", 1, 20, "slow")),
                new WriteAck(Level.DURABLE, 1, 2, 3, 4, true, 5));
        QueryPage page = new QueryPage(head, List.of(), 9);

        assertThat(receiver.decode(encode(sender, page))).isEqualTo(page);
    }

    private static Token cut(long position) {
        long[] positions = new long[2_000];
        Arrays.fill(positions, position);
        return Token.of(List.of(new Cut(1, positions, 1, Floors.NONE)));
    }

    private static QueryPage page(Token cut) {
        return new QueryPage(new QueryPage.Head(COLUMNS, cut, List.of(), null), List.of(), 0);
    }

    private static <T> ByteBuf encode(Codec<T> codec, T value) {
        ByteBuf out = Unpooled.buffer();
        codec.encode(value, out);
        return out;
    }
}

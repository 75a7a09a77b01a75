package io.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Cut;
import io.tidewater.core.Floors;
import io.tidewater.core.Level;
import io.tidewater.core.Position;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.WriteAck;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TokenSetTest {
    private final TokenSet tokens = new TokenSet();

    @Test
    void aPositionThatARestoreMayHaveLostIsNotHiddenByALaterEpoch() {
        add(Level.REPLICATED, 2, 1);
        add(Level.REPLICATED, 1, 9);
        add(Level.DURABLE, 1, 4);

        assertThat(positions()).containsExactly(Position.of(1, 9), Position.of(2, 1));
    }

    @Test
    void anAcceptedPositionIsNotHiddenByALaterEpoch() {
        add(Level.REPLICATED, 1, 3);
        add(Level.ACCEPTED, 1, 5);
        add(Level.ACCEPTED, 1, 9);
        add(Level.REPLICATED, 2, 1);

        assertThat(positions()).containsExactly(Position.of(1, 9), Position.of(2, 1));
    }

    @Test
    void aCutCoversTheAcceptedPositionsOfItsEpoch() {
        add(Level.ACCEPTED, 1, 5);
        long[] cut = {Position.of(1, 7), Position.NONE, Position.of(3, 2)};
        tokens.add(Token.of(List.of(new Cut(1, cut, 1, Floors.NONE))), Level.ACCEPTED);

        assertThat(positions()).containsExactly(Position.of(1, 7), Position.of(3, 2));
    }

    @Test
    void oneHistoryNeverStandsInForAnother() {
        Token row = Token.of(1, 0, Position.of(2, 5)).inHistory(7);
        Token start = Token.of(1, 0, Position.of(3, 0));
        tokens.add(row);
        tokens.add(new WriteAck(Level.REPLICATED, 1, 0, Position.of(2, 9), 1, false, 8));
        tokens.add(start.inHistory(7).withLastRows(List.of(Position.of(2, 6))));
        tokens.add(start.inHistory(8).withLastRows(List.of(Position.of(2, 10))));
        TokenSet again = new TokenSet();
        again.add(Token.parse(tokens.token().toString()));

        Map<Long, Token> parts = again.token().byHistory();

        assertThat(parts).containsOnlyKeys(7L, 8L);
        assertThat(parts.get(7L).marks())
                .containsExactly(row.marks().getFirst(), start.marks().getFirst());
        assertThat(parts.get(7L).lastRows().values()).containsExactly(Position.of(2, 6));
        assertThat(parts.get(8L).lastRows().values()).containsExactly(Position.of(2, 10));
    }

    @Test
    void eachHistoryKeepsItsHighestSchemaVersion() {
        Cut first = new Cut(1, new long[] {Position.of(1, 7), Position.of(2, 0)}, 3, Floors.NONE);
        Cut later = new Cut(1, first.positions(), 4, Floors.NONE);
        List<Long> lastRows = List.of(Position.of(1, 2));
        tokens.add(Token.of(List.of(later)).inHistory(7).withLastRows(lastRows));
        tokens.add(Token.of(List.of(first)).inHistory(7).withLastRows(lastRows));
        tokens.add(Token.of(List.of(first)).inHistory(8));

        Map<Long, Token> parts = Token.parse(tokens.token().toString()).byHistory();

        assertThat(parts.get(7L).cuts()).containsExactly(later);
        assertThat(parts.get(7L).hasAllLastRows()).isTrue();
        assertThat(parts.get(8L).cuts()).containsExactly(first);
    }

    @Test
    void theHighestCountOfEditsIsKept() {
        tokens.add(Token.of(List.of(new Cut(1, new long[] {Position.of(1, 1)}, 2, Floors.NONE, 3))));
        tokens.add(Token.of(List.of(new Cut(1, new long[] {Position.of(1, 2)}, 2, Floors.NONE, 2))));

        assertThat(tokens.token().cuts()).extracting(Cut::edits).containsExactly(3);
    }

    private void add(Level level, int epoch, long index) {
        tokens.add(Token.of(1, 0, Position.of(epoch, index)), level);
    }

    private List<Long> positions() {
        return tokens.token().marks().stream().map(Token.Mark::position).toList();
    }
}

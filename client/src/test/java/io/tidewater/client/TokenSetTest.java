package io.tidewater.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Cut;
import io.tidewater.core.Floors;
import io.tidewater.core.Level;
import io.tidewater.core.Position;
import io.tidewater.core.Token;
import java.util.List;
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

    private void add(Level level, int epoch, long index) {
        tokens.add(Token.of(1, 0, Position.of(epoch, index)), level);
    }

    private List<Long> positions() {
        return tokens.token().marks().stream().map(Token.Mark::position).toList();
    }
}

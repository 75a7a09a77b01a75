package io.tidewater.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class TokenTest {
    private static final Token MIXED = new Token(
            List.of(new Token.Mark(Long.MAX_VALUE, 1_999, Position.of(Integer.MAX_VALUE, 0xFFFF_FFFFL))),
            List.of(new Cut(
                    42, new long[] {Position.NONE, Position.of(1, 0), Position.of(7, 123_456)}, 3, Floors.NONE)));

    @Test
    void textIsUrlSafeAndReadsBack() {
        assertThat(MIXED.toString()).matches("[A-Za-z0-9_-]+");
        assertThat(Token.parse(MIXED.toString())).isEqualTo(MIXED);
        assertThat(Token.of(Long.MAX_VALUE, 17, Position.of(1, 40)).toString()).hasSizeLessThan(32);
    }

    @Test
    void anAckWithItsHistoryStaysShort() {
        Token token = Token.of(Long.MAX_VALUE, 17, Position.of(1, 40)).inHistory(Long.MAX_VALUE);

        assertThat(token.toString()).hasSizeLessThan(40);
        assertThat(Token.parse(token.toString()).byHistory()).containsOnlyKeys(Long.MAX_VALUE);
    }

    /** Release 0.4.0 reads up to the last rows, passes over flags that it does not know, and writes what it has read. */
    @Test
    void historiesAndEditsComeAfterAllThatEarlierClientsRead() {
        Token old = MIXED.withLastRows(List.of(Position.NONE));
        Token token = old.inHistories(List.of(5L, 6L)).mapCuts(cut -> cut.withEdits(300));
        byte[] read = Arrays.copyOf(token.bytes(), old.bytes().length - 4);
        read[read.length - 3] &= 3;

        assertThat(old.bytes()).startsWith(read);
        assertThat(Token.parse(token.toString())).isEqualTo(token);
        assertThat(Token.parse(old.toString()).byHistory()).containsOnlyKeys(Token.NO_HISTORY);
        assertThat(Token.parse(old.toString()).cuts()).allMatch(cut -> cut.edits() == 0);
    }

    @Test
    void cutsOfOneTableKeepTheirOwnCountsOfEdits() {
        Cut cut = MIXED.cuts().getFirst();
        Token token = Token.of(List.of(cut.withEdits(7), cut, cut.withEdits(9))).inHistories(List.of(4L, 5L, 6L));

        assertThat(Token.parse(token.toString()).cuts()).extracting(Cut::edits).containsExactly(7, 0, 9);
    }

    @Test
    void aCutKeepsItsFloors() {
        Floors floors = Floors.of(90, new long[] {3, 0}).plus(Floors.of(-5, new long[] {Position.of(2, 8), 4}));
        Token token =
                Token.of(List.of(MIXED.cuts().getFirst(), new Cut(7, new long[] {Position.of(2, 9), 4}, 1, floors)));
        assertThat(Token.parse(token.toString())).isEqualTo(token);
    }

    @Test
    void startRecordsKeepTheirLastRowsAndGiveWayToThem() {
        long[] positions = {Position.of(3, 0), Position.of(2, 5), Position.of(4, 0), Position.of(5, 0)};
        Token bare = Token.of(List.of(new Cut(7, positions, 1, Floors.NONE)));
        Token token = Token.parse(bare.withLastRows(List.of(Position.of(1, 9), Token.UNKNOWN, Position.NONE))
                .toString());

        assertThat(token.cuts()).isEqualTo(bare.cuts());
        assertThat(token.withoutStarts(token.lastRows()).cuts().getFirst().positions())
                .containsExactly(Position.of(1, 9), Position.of(2, 5), Position.of(4, 0), Position.NONE);
    }

    @Test
    void theFloorOfAnEarlierReleaseAppliesToItsWholeCut() {
        ByteBuffer bytes = ByteBuffer.allocate(27)
                .put(new byte[] {1, 0, 1})
                .putLong(7)
                .put((byte) 1)
                .putLong(90)
                .put(new byte[] {1, 0, 5});
        bytes.putInt(Checksums.crc32c(ByteBuffer.wrap(bytes.array(), 0, 23)));
        Token token = Token.parse(Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.array()));
        assertThat(token.cuts().getFirst().floors()).isEqualTo(Floors.of(90, new long[] {5}));
    }

    @Test
    void everyChangeOfOneCharacterAndEveryTruncationIsRefused() {
        String text = MIXED.toString();
        for (int index = 0; index < text.length(); index++) {
            assertRefused(text.substring(0, index));
            for (char other = ' '; other < 127; other++) {
                if (other != text.charAt(index)) {
                    assertRefused(text.substring(0, index) + other + text.substring(index + 1));
                }
            }
        }
    }

    @Test
    void nonsenseWithAValidChecksumIsRefusedOrRead() {
        SplittableRandom random = new SplittableRandom(3);
        byte[] valid = MIXED.inHistories(List.of(5L, 6L))
                .mapCuts(cut -> cut.withEdits(1))
                .bytes();
        for (int round = 0; round < 20_000; round++) {
            byte[] bytes = valid.clone();
            for (int change = 0; change < 3; change++) {
                bytes[random.nextInt(bytes.length - 4)] = (byte) random.nextInt();
            }
            CRC32C crc = new CRC32C();
            crc.update(bytes, 0, bytes.length - 4);
            ByteBuffer.wrap(bytes).putInt(bytes.length - 4, (int) crc.getValue());
            try {
                Token token =
                        Token.parse(Base64.getUrlEncoder().withoutPadding().encodeToString(bytes));
                assertThat(token.allMarks()).allMatch(mark -> mark.partition() >= 0 && mark.position() >= 0);
            } catch (TidewaterException e) {
                assertThat(e.code()).isEqualTo(ErrorCode.INVALID_TOKEN);
            }
        }
    }

    @Test
    void producersSpreadEvenlyOverPartitions() {
        int[] counts = new int[16];
        IntStream.range(0, 16_000).forEach(index -> counts[PartitionId.ofProducer("gateway-" + index, 16)]++);

        assertThat(Arrays.stream(counts)).allMatch(count -> count > 850 && count < 1_150);
    }

    private static void assertRefused(String text) {
        assertThatThrownBy(() -> Token.parse(text))
                .isInstanceOfSatisfying(
                        TidewaterException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.INVALID_TOKEN));
    }
}

package io.tidewater.derived.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.table.Stemming;
import java.text.Normalizer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SearchTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            Oil LEAK at TX-17's base.        | oil leak at tx 17 s base
            Ångström, Øresund; Łódź STRAßE   | angstrom oresund lodz strasse
            cafe\u0301 ﬁne Ｗｉｄｅ İzmir     | cafe fine wide izmir
            ΟΔΟΣ οδός Трансформатор          | οδοσ οδοσ трансформатор
            T1变压器ok 🔥 변압기             | t1 变 压 器 ok 변압기
            مُحَوِّل बिजली ไฟดับ                 | محول बिजली ไ ฟ ดั บ
            """)
    void foldsWordsOfAnyScript(String text, String words) {
        assertThat(String.join(" ", WordTokenizer.of(text, Stemming.NONE, 100))).isEqualTo(words);
    }

    @Test
    void everyCompatibilityFormOfASpacelessScriptHasTheWordsOfItsPlainForm() {
        IntStream.rangeClosed(0x0E00, 0x2FFFF).mapToObj(Character::toString).forEach(character -> {
            String plain = Normalizer.normalize(character, Normalizer.Form.NFKC);
            if (!plain.equals(character) && plain.codePoints().anyMatch(SpacelessScripts::standsAlone)) {
                assertThat(WordTokenizer.of("ハ" + character + "1", Stemming.NONE, 100))
                        .as(character)
                        .isEqualTo(WordTokenizer.of("ハ" + plain + "1", Stemming.NONE, 100));
            }
        });
    }

    @Test
    void aSnippetMarksTheOriginalSpelling() {
        assertThat(search("ポンプ OR キ").snippet("旧ﾎﾟﾝﾌﾟ 5㌔")).isEqualTo("旧<mark>ﾎﾟﾝﾌﾟ</mark> 5<mark>㌔</mark>");
    }

    /** Stored indexes hold these stems. If a new Lucene changes one, raise {@link WordTokenizer#RULES_VERSION}. */
    @Test
    void stemsStayAsTheyAre() {
        assertThat(String.join(
                        " ",
                        WordTokenizer.of("Leaking fuses, replaced batteries; dying generation", Stemming.ENGLISH, 100)))
                .isEqualTo("leak fuse replac batteri die generat");
    }

    private static Search search(String text) {
        return new Search(text, Stemming.NONE);
    }

    @Test
    void aVeryLongWordIsComparedByItsStart() {
        assertThat(WordTokenizer.of("é".repeat(40_000) + " " + "E".repeat(40_000), Stemming.NONE, 100))
                .containsExactly("e".repeat(255), "e".repeat(255));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            transformer AND "oil leak"  | Oil leak under the transformer | true
            transformer AND "oil leak"  | transformer: leak of oil       | false
            oil leak                    | leak of oil                    | true
            oil leak                    | oil                            | false
            leak                        | leaks                          | false
            leak*                       | leaks                          | true
            a OR b c                    | a                              | true
            (a OR b) c                  | a                              | false
            a NOT b                     | a b                            | false
            +a -b                       | a c                            | true
            NOT a                       | ``                             | true
            a or b                      | a                              | false
            ORE NOTE                    | note ore                       | true
            tx-17                       | TX 17                          | true
            tx-17                       | 17 tx                          | false
            trasnformer~1               | transformer                    | true
            transfmer~1                 | transformer                    | false
            transfmer~                  | transformer                    | true
            变压器                      | 二号变压器漏油                 | true
            fuse - blown                | blown fuse                     | true
            fuse - blown                | fuse                           | false
            (fuse & wire), -(oil) --    | wire, fuse                     | true
            fuse -"oil leak"            | fuse, oil leak                 | false
            ボイラー                    | ボイラー2号                    | true
            ﾎﾟﾝﾌﾟ                       | 給水ポンプ                     | true
            ポンプ                      | ホ゜ンフ\u309A                  | true
            ホンフ                      | ﾎﾟﾝﾌﾟ                          | false
            すごーい                    | すごｰい                        | true
            キロ                        | 5㌔                            | true
            葛飾                        | 葛\uDB40\uDD00飾                | true
            二二                        | 二〇二七                       | false
            一号                        | \u2F00号                        | true
            ทำ                          | ท\u0E4D\u0E32งาน                | true
            변기                        | \u1107\u1167\u11AB\u1100\u1175   | true
            变器                        | 二号变压器漏油                 | false
            """)
    void matches(String search, String text, boolean expected) {
        assertThat(search(search).matches(WordTokenizer.utf8(text))).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ``              | 1
            oil AND         | 8
            OR oil          | 1
            oil "leak       | 5
            (oil (leak)     | 1
            oil) leak       | 4
            oil ()          | 6
            oil * leak      | 5
            - &             | 4
            *oil            | 1
            o*l             | 2
            oil~3           | 4
            "oil leak"~2    | 11
            tx-1*           | 1
            𠀀 oil NOT      | 10
            """)
    void aMalformedSearchNamesItsPosition(String search, int position) {
        assertThatThrownBy(() -> search(search))
                .isInstanceOfSatisfying(
                        TidewaterException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.INVALID_SQL))
                .hasMessageContaining("position %d:".formatted(position));
    }

    @Test
    void hugeSearchesAreRefused() {
        assertThatThrownBy(() -> search("(".repeat(100_000))).hasMessageContaining("nested");
        assertThatThrownBy(() -> search("a ".repeat(100_000))).hasMessageContaining("more than 256 words");
    }

    @Test
    void moreHitsInFewerWordsScoreHigher() {
        Search search = search("oil OR leak");
        assertThat(search.score(WordTokenizer.utf8("oil leak")))
                .isGreaterThan(search.score(WordTokenizer.utf8("oil oil")));
        assertThat(search.score(WordTokenizer.utf8("oil oil")))
                .isGreaterThan(search.score(WordTokenizer.utf8("oil pan")));
        assertThat(search.score(WordTokenizer.utf8("oil pan")))
                .isGreaterThan(search.score(WordTokenizer.utf8("oil pan under the pole")));
        assertThat(search.score(WordTokenizer.utf8("pole"))).isZero();
    }

    @Test
    void aSnippetMarksTheBestPassageAndEscapesTheRest() {
        Search search = search("\"oil leak\" OR pol* NOT fuse");
        assertThat(search.snippet("<b>Öil  leak</b> & fuse on Poles."))
                .isEqualTo("&lt;b&gt;<mark>Öil  leak</mark>&lt;/b&gt; &amp; fuse on <mark>Poles</mark>.");
        assertThat(search.snippet("pole " + "x ".repeat(40) + "oil leak " + "y ".repeat(40)))
                .isEqualTo("…x x x x <mark>oil leak</mark>" + " y".repeat(18) + "…");
    }
}

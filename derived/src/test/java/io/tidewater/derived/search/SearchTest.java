package io.tidewater.derived.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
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
        assertThat(String.join(" ", Words.of(text))).isEqualTo(words);
    }

    @Test
    void aVeryLongWordIsComparedByItsStart() {
        assertThat(Words.of("é".repeat(40_000) + " " + "E".repeat(40_000)))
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
            变器                        | 二号变压器漏油                 | false
            """)
    void matches(String search, String text, boolean expected) {
        assertThat(new Search(search).matches(text)).isEqualTo(expected);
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
            oil - leak      | 5
            *oil            | 1
            o*l             | 2
            oil~3           | 4
            "oil leak"~2    | 11
            tx-1*           | 1
            𠀀 oil NOT      | 10
            """)
    void aMalformedSearchNamesItsPosition(String search, int position) {
        assertThatThrownBy(() -> new Search(search))
                .isInstanceOfSatisfying(
                        TidewaterException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.INVALID_SQL))
                .hasMessageContaining("position %d:".formatted(position));
    }

    @Test
    void hugeSearchesAreRefused() {
        assertThatThrownBy(() -> new Search("(".repeat(100_000))).hasMessageContaining("nested");
        assertThatThrownBy(() -> new Search("a ".repeat(100_000))).hasMessageContaining("more than 256 words");
    }

    @Test
    void moreHitsInFewerWordsScoreHigher() {
        Search search = new Search("oil OR leak");
        assertThat(search.score("oil leak")).isGreaterThan(search.score("oil oil"));
        assertThat(search.score("oil oil")).isGreaterThan(search.score("oil pan"));
        assertThat(search.score("oil pan")).isGreaterThan(search.score("oil pan under the pole"));
        assertThat(search.score("pole")).isZero();
    }

    @Test
    void aSnippetMarksTheBestPassageAndEscapesTheRest() {
        Search search = new Search("\"oil leak\" OR pol* NOT fuse");
        assertThat(search.snippet("<b>Öil  leak</b> & fuse on Poles."))
                .isEqualTo("&lt;b&gt;<mark>Öil  leak</mark>&lt;/b&gt; &amp; fuse on <mark>Poles</mark>.");
        assertThat(search.snippet("pole " + "x ".repeat(40) + "oil leak " + "y ".repeat(40)))
                .isEqualTo("…x x x x <mark>oil leak</mark>" + " y".repeat(18) + "…");
    }
}

package io.tidewater.server.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyEntriesTest {
    private final Map<String, String> entries = new HashMap<>(Map.of("restored/key/a", "stored"));
    private boolean revoked;

    @ParameterizedTest
    @CsvSource({"0,false", "1,false", "2,false", "0,true", "1,true", "2,true"})
    void aConfirmationDoesNotUndoARevocation(int edit, boolean confirmedByAnother) {
        boolean confirmed = confirm(before(edit, () -> {
            if (confirmedByAnother) {
                confirm(alone());
            }
            KeyEntries.revoke(alone(), "a");
            revoked = true;
        }));

        assertThat(confirmed).isFalse();
        assertThat(entries).containsOnlyKeys("revoked/key/a");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void aRevocationOutlastsAConfirmationInItsMiddle(int edit) {
        KeyEntries.revoke(before(edit, () -> confirm(alone())), "a");

        assertThat(entries).containsOnlyKeys("revoked/key/a");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void twoConfirmationsBothSucceed(int edit) {
        assertThat(confirm(before(edit, () -> assertThat(confirm(alone())).isTrue())))
                .isTrue();

        assertThat(entries).containsEntry("key/a", "stored").doesNotContainKeys("restored/key/a", "revoked/key/a");
    }

    @Test
    void aKeyThatWasNeverRestoredLeavesNothing() {
        entries.put("key/b", "stored");

        KeyEntries.revoke(alone(), "b");

        assertThat(entries).containsOnlyKeys("restored/key/a");
    }

    private static boolean confirm(KeyEntries.Credentials credentials) {
        return KeyEntries.confirm(credentials, "a", "stored");
    }

    private KeyEntries.Credentials alone() {
        return before(-1, () -> {});
    }

    /** Lets another admin act just before the caller's edit of this number. */
    private KeyEntries.Credentials before(int edit, Runnable other) {
        return new KeyEntries.Credentials() {
            private int edits;

            @Override
            public Map<String, String> read() {
                return Map.copyOf(entries);
            }

            @Override
            public void set(String name, @Nullable String value) {
                if (edits++ == edit) {
                    other.run();
                }
                entries.compute(name, (_, _) -> value);
                assertThat(revoked && entries.containsKey("key/a") && !KeyEntries.isRevoked(entries, "a"))
                        .as("the key works after its revocation has returned")
                        .isFalse();
            }
        };
    }
}

package io.tidewater.scan.trip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The simulation runs itineraries under faults, but has one schema and one read for each trip. */
class ItineraryTest {
    private final Itinerary<String> itinerary = new Itinerary<>(
            new Leaders(null, Map.of("a", new int[] {0}, "b", new int[] {1})),
            3,
            new long[] {10, 20},
            List.of(Map.of(), Map.of()));

    @Test
    void aLeaderThatKnowsALaterSchemaEndsTheTrip() {
        assertThat(itinerary.take("a", new TripProtocol.Answer(2, new long[] {11}, List.of(List.of(), List.of()))))
                .isTrue();
        assertThat(itinerary.take("b", new TripProtocol.Answer(4, new long[] {21}, List.of(List.of(), List.of()))))
                .isFalse();
    }

    @Test
    void aReadThatOneNodeCannotDoDoesNotSpoilTheOthers() {
        itinerary.take("a", new TripProtocol.Answer(3, new long[] {11}, Arrays.asList(null, List.of())));
        itinerary.take("b", new TripProtocol.Answer(3, new long[] {21}, List.of(List.of(), List.of())));

        assertThat(itinerary.positions()).containsExactly(11, 21);
        assertThat(itinerary.rowsOf(0)).isNull();
        assertThat(itinerary.rowsOf(1)).isNotNull();
    }
}

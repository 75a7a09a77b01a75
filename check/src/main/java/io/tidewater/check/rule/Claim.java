package io.tidewater.check.rule;

import io.tidewater.check.history.AckLevel;
import io.tidewater.check.history.Event;
import io.tidewater.check.history.Event.Increment;
import io.tidewater.check.history.Event.Read;
import io.tidewater.check.history.Event.Wait;
import io.tidewater.check.history.Event.Watermarks;
import io.tidewater.check.history.Event.Write;
import io.tidewater.check.history.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** An answer's word that a stage has reached a position. */
record Claim(String stage, int partition, long position) {
    static List<Claim> in(Event event) {
        List<Claim> claims = new ArrayList<>();
        switch (event) {
            case Write write
            when write.receipt() != null -> {
                for (AckLevel level : AckLevel.values()) {
                    if (write.reaches(level)) {
                        claims.add(of(level.text(), write.receipt()));
                    }
                }
            }
            case Wait wait when wait.call().succeeded() -> claims.add(of(wait.stage(), wait.receipt()));
            case Read read ->
                read.digests()
                        .forEach((partition, digest) ->
                                claims.add(new Claim(AckLevel.REPLICATED.text(), partition, digest.last())));
            case Increment read -> {
                String stage = Objects.requireNonNullElse(read.follow(), AckLevel.REPLICATED)
                        .text();
                read.digests().forEach((partition, digest) -> claims.add(new Claim(stage, partition, digest.last())));
            }
            case Watermarks watermarks ->
                watermarks.stages().forEach((stage, positions) -> {
                    for (int partition = 0; partition < positions.length; partition++) {
                        if (positions[partition] != Watermarks.UNPROVED) {
                            claims.add(new Claim(stage, partition, positions[partition]));
                        }
                    }
                });
            default -> {}
        }
        return claims;
    }

    private static Claim of(String stage, Receipt receipt) {
        return new Claim(stage, receipt.partition(), receipt.position());
    }

    /** Every stage but the first takes only replicated rows. */
    boolean isReplicated() {
        return !stage.equals(AckLevel.ACCEPTED.text());
    }

    boolean isDurable() {
        return stage.equals(AckLevel.DURABLE.text());
    }
}

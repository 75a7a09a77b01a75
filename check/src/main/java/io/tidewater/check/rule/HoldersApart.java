package io.tidewater.check.rule;

import io.tidewater.check.history.Entry;
import io.tidewater.check.history.Event;
import io.tidewater.check.history.Event.HeldRead;
import io.tidewater.check.history.Event.HeldStatus;
import io.tidewater.check.history.Event.HeldWrite;
import io.tidewater.check.history.Event.Opened;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * No two holders of a producer ID share a generation. What a holder is told, by an acknowledgment or a status, is true
 * of its own row, whoever else has used the sequence. A read overlaps none of their calls.
 */
final class HoldersApart implements Rule {
    private static final class Producer {
        final Set<Long> generations = new HashSet<>();
        /** Those that were acknowledged, called written, or read. */
        final Set<Long> written = new HashSet<>();

        final Set<Long> notWritten = new HashSet<>();
        boolean lasting;
    }

    private final Map<String, Producer> producers = new HashMap<>();

    @Override
    public void see(Entry entry, Ledger ledger, Violations violations) {
        if (entry.event() instanceof Event.Exchange exchange && !exchange.call().succeeded()) {
            return;
        }
        switch (entry.event()) {
            case Opened opened -> {
                if (!producerOf(opened.producer()).generations.add(opened.generation())) {
                    violations.add("Two holders have one generation");
                }
            }
            case HeldWrite write -> learn(producerOf(write.producer()), write.number(), true, violations);
            case HeldStatus status -> {
                Producer producer = producerOf(status.producer());
                producer.lasting = status.lasting();
                learn(producer, status.number(), status.written(), violations);
            }
            case HeldRead read -> compare(producerOf(read.producer()), read.numbers(), violations);
            case Event.AllDisksLost _ -> producers.values().removeIf(producer -> !producer.lasting);
            default -> {}
        }
    }

    private Producer producerOf(String name) {
        return producers.computeIfAbsent(name, _ -> new Producer());
    }

    private static void learn(Producer producer, long number, boolean written, Violations violations) {
        boolean news = (written ? producer.written : producer.notWritten).add(number);
        if (news && (written ? producer.notWritten : producer.written).contains(number)) {
            violations.add("Row %s is both written and not written".formatted(number));
        }
    }

    private static void compare(Producer producer, List<Long> numbers, Violations violations) {
        Set<Long> found = new HashSet<>(numbers);
        List<Long> missing = producer.written.stream()
                .filter(number -> !found.contains(number))
                .toList();
        if (!missing.isEmpty()) {
            violations.add("The rows %s were called written, and are not there".formatted(missing));
            missing.forEach(producer.written::remove);
        }
        if (found.size() < numbers.size()) {
            violations.add("A row is there twice");
        }
        found.forEach(number -> learn(producer, number, true, violations));
    }
}

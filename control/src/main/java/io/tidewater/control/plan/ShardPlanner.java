package io.tidewater.control.plan;

import io.tidewater.spi.cluster.Member;
import io.tidewater.spi.cluster.MirrorUsage;
import io.tidewater.spi.cluster.ReadPlacement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Divides the mirrors that are too large or too busy for one node, and gives each shard two owners among the readers. Owners
 * are listed and not hashed, since memory decides how many readers it takes, and a hash would give some twice their share.
 */
final class ShardPlanner {
    private static final int OWNERS = 2;
    private static final int MAX_SHARDS = 64;
    private static final double READS_PER_SHARD = 5_000;

    // Shares of a reader's budget. The thresholds of each pair are far apart, since dividing a mirror costs a scan, and
    // moving one costs a copy.
    private static final double NEW_SHARD = 0.25;
    private static final double LARGEST_SHARD = 0.6;
    private static final double FILLED = 0.75;
    private static final double OVERFILLED = 0.9;

    /** Without a mirror, each lookup is a call to every leader. A further reader must save this many calls a second. */
    private static final double CALLS_PER_READER = 25;

    /** So many copies start in one round. */
    private static final int MAX_COPIES = 4;

    private static final class Table {
        final LongSummaryStatistics estimates = new LongSummaryStatistics();
        double readsPerSecond;
        List<List<String>> owners = List.of();
        List<List<String>> formerOwners = List.of();

        double bytes() {
            return estimates.getAverage();
        }
    }

    private record Shard(List<String> owners, double bytes) {}

    private final NodeEligibility nodes;
    private final NodePool readers;
    private final Map<Long, Table> tables = new TreeMap<>();
    private final Map<String, Double> heldBytes = new HashMap<>();
    private final long usualBudgetBytes;

    /** Owners that are readers no more are dropped. */
    ShardPlanner(NodeEligibility nodes, NodePool readers) {
        this.nodes = nodes;
        this.readers = readers;
        for (String nodeId : nodes.draft().members().keySet()) {
            for (MirrorUsage.Table reported : usageOf(nodeId).tables()) {
                Table table = tables.computeIfAbsent(reported.tableId(), _ -> new Table());
                table.readsPerSecond += reported.readsPerSecond();
                if (reported.bytes() > 0) {
                    table.estimates.accept(reported.bytes());
                }
            }
        }
        for (ReadPlacement.Shards shards : nodes.draft().reads().tables()) {
            Table table = tables.computeIfAbsent(shards.tableId(), _ -> new Table());
            table.formerOwners = amongReaders(shards.formerOwners());
            table.owners = amongReaders(shards.owners());
        }
        tables.keySet().retainAll(nodes.draft().tables().keySet());
        tables.values().stream()
                .flatMap(table -> Stream.concat(shards(table, table.owners), shards(table, table.formerOwners)))
                .forEach(shard -> shard.owners().forEach(owner -> heldBytes.merge(owner, shard.bytes(), Double::sum)));
        long[] budgets = readers.ids().stream()
                .mapToLong(nodeId -> usageOf(nodeId).budgetBytes())
                .filter(bytes -> bytes > 0)
                .sorted()
                .toArray();
        usualBudgetBytes = budgets.length == 0 ? Long.MAX_VALUE : budgets[budgets.length / 2];
    }

    List<ReadPlacement.Shards> placement() {
        return tables.entrySet().stream()
                .filter(table -> !table.getValue().owners.isEmpty())
                .map(table -> new ReadPlacement.Shards(
                        table.getKey(), frozen(table.getValue().owners), frozen(table.getValue().formerOwners)))
                .toList();
    }

    /** Gives more shards to the tables that have outgrown theirs. It returns whether there were any. */
    boolean split() {
        boolean any = false;
        for (Table table : tables.values()) {
            int count = Math.max(1, table.owners.size());
            // New shards are loaded from the leaders, so while those are full a table waits until it must be divided.
            boolean hasOutgrown = (table.owners.isEmpty() && !nodes.isSurging())
                    || table.bytes() > count * LARGEST_SHARD * usualBudgetBytes
                    || table.readsPerSecond > 2 * count * READS_PER_SHARD;
            if (hasOutgrown && table.formerOwners.isEmpty() && wantedCount(table) > count && isAffordable(table)) {
                divide(table);
                any = true;
            }
        }
        return any;
    }

    /** Gives fewer shards to one table that has far too many. It returns whether there was one. */
    boolean merge() {
        Optional<Table> shrunk = tables.values().stream()
                .filter(table -> table.bytes() > 0 && table.owners.size() > 4 * wantedCount(table))
                .findFirst();
        shrunk.ifPresent(this::divide);
        return shrunk.isPresent();
    }

    /** A shard without any owner cannot wait. */
    void adoptOrphans() {
        shards().filter(shard -> shard.owners().isEmpty()).forEach(this::addOwner);
    }

    /** Gives a second owner to a few of the shards that have lost one. */
    void restoreSecondOwners() {
        shards().filter(shard -> shard.owners().size() < OWNERS)
                .limit(MAX_COPIES)
                .forEach(this::addOwner);
    }

    /** Call it only while every owner has its mirrors. */
    void forgetUnused() {
        for (Table table : tables.values()) {
            table.formerOwners = List.of();
        }
        tables.values().removeIf(table -> table.bytes() == 0 && table.readsPerSecond == 0);
    }

    /**
     * Moves a few shards from owners that are running out of memory, or share a zone. Call it only while both owners of
     * every shard serve.
     */
    void relieve() {
        int moves = 0;
        for (Table table : tables.values()) {
            for (Shard shard : shards(table, table.owners).toList()) {
                Optional<String> misplaced = shard.owners().stream()
                        .filter(owner -> fill(owner, 0) > OVERFILLED || nodes.countZones(shard.owners()) < OWNERS)
                        .max(Comparator.comparingDouble(owner -> fill(owner, 0)));
                if (moves < MAX_COPIES
                        && misplaced.isPresent()
                        && move(shard, misplaced.get(), isWorthReaders(table))) {
                    moves++;
                }
            }
        }
    }

    /** Takes one step to do with one reader fewer: it gives up a shard if another has room, or else goes if it has none. */
    void retireReader() {
        readers.members().stream()
                .min(Comparator.comparingInt((Member reader) -> -readers.countInZoneOf(reader))
                        .thenComparingDouble(reader -> fill(reader.id(), 0)))
                .ifPresent(reader -> shards().filter(shard -> shard.owners().contains(reader.id()))
                        .findFirst()
                        .ifPresentOrElse(shard -> move(shard, reader.id(), false), () -> readers.remove(reader)));
    }

    private int wantedCount(Table table) {
        double forBytes = table.bytes() / (NEW_SHARD * usualBudgetBytes);
        double forReads = Math.min(table.readsPerSecond / READS_PER_SHARD, (double) readers.size() / OWNERS);
        int least = (int) Math.clamp(Math.ceil(Math.max(forBytes, forReads)), 1, MAX_SHARDS);
        return Integer.highestOneBit(2 * least - 1);
    }

    private boolean isAffordable(Table table) {
        double freeReaders = readers.ids().stream()
                .mapToDouble(reader -> Math.max(0, 1 - fill(reader, 0) / FILLED))
                .sum();
        return table.bytes() <= MAX_SHARDS * LARGEST_SHARD * usualBudgetBytes
                && readersFor(table) <= freeReaders + (isWorthReaders(table) ? readers.spareCount() : 0);
    }

    private boolean isWorthReaders(Table table) {
        return table.readsPerSecond * nodes.draft().ring().size() >= CALLS_PER_READER * readersFor(table);
    }

    private double readersFor(Table table) {
        return OWNERS * table.bytes() / (FILLED * usualBudgetBytes);
    }

    private void divide(Table table) {
        table.formerOwners = table.owners.isEmpty() ? List.of(List.of()) : table.owners;
        table.owners = Stream.<List<String>>generate(ArrayList::new)
                .limit(wantedCount(table))
                .toList();
        shards(table, table.owners).forEach(shard -> {
            for (int owner = 0; owner < OWNERS; owner++) {
                addOwner(shard);
            }
        });
    }

    private void addOwner(Shard shard) {
        Predicate<String> isOtherZone = zonesBesides(shard.owners());
        withRoom(shard, isOtherZone)
                .or(() -> recruit(shard, isOtherZone))
                .or(() -> withRoom(shard, _ -> true))
                .or(() -> recruit(shard, _ -> true))
                .or(() -> emptiest(shard, _ -> true))
                .ifPresent(owner -> give(shard, owner));
    }

    private boolean move(Shard shard, String from, boolean mayRecruit) {
        List<String> staying =
                shard.owners().stream().filter(owner -> !owner.equals(from)).toList();
        if (staying.isEmpty()) {
            return false;
        }
        Optional<String> to = withRoom(shard, zonesBesides(staying))
                .or(() -> mayRecruit ? recruit(shard, zonesBesides(staying)) : Optional.empty());
        to.ifPresent(owner -> {
            shard.owners().remove(from);
            heldBytes.merge(from, -shard.bytes(), Double::sum);
            give(shard, owner);
        });
        return to.isPresent();
    }

    private void give(Shard shard, String owner) {
        shard.owners().add(owner);
        heldBytes.merge(owner, shard.bytes(), Double::sum);
    }

    private Optional<String> recruit(Shard shard, Predicate<String> allowsZone) {
        return shard.bytes() > FILLED * usualBudgetBytes
                ? Optional.empty()
                : readers.add(allowsZone).map(Member::id);
    }

    private Optional<String> withRoom(Shard shard, Predicate<String> allowsZone) {
        return emptiest(shard, allowsZone).filter(reader -> fill(reader, shard.bytes()) <= FILLED);
    }

    private Optional<String> emptiest(Shard shard, Predicate<String> allowsZone) {
        return readers.members().stream()
                .filter(reader ->
                        allowsZone.test(reader.zone()) && !shard.owners().contains(reader.id()))
                .map(Member::id)
                .min(Comparator.comparingDouble(reader -> fill(reader, shard.bytes())));
    }

    /** A node without a zone shares it with none. */
    private Predicate<String> zonesBesides(List<String> owners) {
        return zone -> zone.isEmpty()
                || owners.stream()
                        .noneMatch(owner -> nodes.draft().member(owner).zone().equals(zone));
    }

    /** The share of its budget that a reader would use with so many more bytes. */
    private double fill(String reader, double moreBytes) {
        long budgetBytes = usageOf(reader).budgetBytes();
        return (heldBytes.getOrDefault(reader, 0.0) + usageOf(reader).hashedBytes() + moreBytes)
                / (budgetBytes > 0 ? budgetBytes : usualBudgetBytes);
    }

    private MirrorUsage usageOf(String nodeId) {
        return nodes.health().usage(nodeId).mirrors();
    }

    private Stream<Shard> shards() {
        return tables.values().stream().flatMap(table -> shards(table, table.owners));
    }

    /** Those of unknown size count a little, so that they too are spread. */
    private static Stream<Shard> shards(Table table, List<List<String>> byShard) {
        return byShard.stream().map(owners -> new Shard(owners, Math.max(1, table.bytes() / byShard.size())));
    }

    private List<List<String>> amongReaders(List<List<String>> byShard) {
        return byShard.stream()
                .<List<String>>map(owners -> new ArrayList<>(
                        owners.stream().filter(readers::contains).toList()))
                .toList();
    }

    private static List<List<String>> frozen(List<List<String>> byShard) {
        return byShard.stream().map(List::copyOf).toList();
    }
}

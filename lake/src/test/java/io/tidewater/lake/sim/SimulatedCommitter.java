package io.tidewater.lake.sim;

import io.tidewater.lake.commit.CommitPlan;
import io.tidewater.lake.commit.TableUpdate;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.format.SideFile;
import io.tidewater.lake.format.StateCodec;
import io.tidewater.lake.testing.Tables;
import io.tidewater.lake.upkeep.FileMergePolicy;
import io.tidewater.lake.upkeep.Garbage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/** One term as committer, with its upkeep. Every conditional PUT and deletion is an event that may wait any time. */
public final class SimulatedCommitter implements CommitterRole {
    private final SimulatedTable table;
    private final SimulatedTable.Dependencies world;
    private final Map<TableUpdate, LongConsumer> waiting = new LinkedHashMap<>();
    private final Garbage garbage;
    private final FileMergePolicy policy;
    private Root base;

    public SimulatedCommitter(SimulatedTable table) {
        this.table = table;
        this.world = table.world;
        this.garbage = new Garbage(table.settings.graceMillis());
        this.policy = new FileMergePolicy(table.settings);
        this.base = table.head();
    }

    /** A repeated change must not push out its twin's reply. */
    @Override
    public void enqueue(TableUpdate change, LongConsumer reply) {
        waiting.merge(change, reply, LongConsumer::andThen);
    }

    public void commit() {
        base = world.fails() ? base : table.head();
        Root from = base;
        Map<TableUpdate, LongConsumer> batch = new LinkedHashMap<>(waiting);
        waiting.clear();
        CommitPlan plan = new CommitPlan(from, ref -> table.manifests.get(ref.key()), table.settings);
        batch.keySet().forEach(plan::offer);
        if (!plan.hasChanges()) {
            batch.values()
                    .forEach(reply ->
                            reply.accept(from.version() == table.head().version() ? from.version() : NO_ANSWER));
            return;
        }
        CommitPlan.Prepared next = plan.prepare(table.random.nextLong(), world.nowMillis(), key -> key);
        table.store.putAll(next.objects());
        table.manifests.putAll(next.manifests());
        boolean givenUp = world.fails();
        if (givenUp) {
            batch.values().forEach(reply -> reply.accept(NO_ANSWER));
            if (table.bug == Bug.CLEAN_UP_AFTER_UNKNOWN_OUTCOME) {
                table.store.keySet().removeAll(next.objects().keySet());
            }
        }
        world.later(() -> {
            boolean applied =
                    (from.version() == table.head().version() || table.bug == Bug.UNCONDITIONAL_PUT) && !world.fails();
            if (applied) {
                table.publish(next.root());
            }
            if (applied && !givenUp) {
                base = next.root();
                garbage.add(next.retired(), next.root().version());
                batch.values().forEach(reply -> reply.accept(next.root().version()));
            } else if (!givenUp) {
                batch.forEach(this::enqueue);
            }
        });
    }

    public void compact() {
        Root root = base;
        List<FileEntry> free = table.entries(root)
                .filter(entry -> !entry.isSettled(root.table(), table.settings.settledBytes()))
                .toList();
        for (FileMergePolicy.Job job : policy.plan(root, free, 3, 0, world.nowMillis())) {
            if (job.inputs().stream().allMatch(input -> table.store.containsKey(input.key()))) {
                List<FileEntry> outputs = table.rows(job.inputs().stream()).stream()
                        .collect(Collectors.groupingBy(
                                row -> job.splitByDay() ? (int) (row.timeMicros() / Tables.DAY) : job.day()))
                        .entrySet()
                        .stream()
                        .map(day -> new FileEntry(table.upload(root, 1, "n", day.getValue()), day.getKey(), 0, 0))
                        .toList();
                submit(new TableUpdate.Replace(job.inputs(), outputs));
            }
        }
    }

    public void checkpoint() {
        Root root = table.head();
        String key = ObjectKeys.checkpoint(Tables.ID, root.version(), table.random.nextLong());
        table.store.put(key, SideFile.STATE.wrap(List.of(StateCodec.encode(table.state(root)))));
        submit(new TableUpdate.Fold(root.stateFiles(), List.of(new Root.StateFile(key, 1))));
    }

    private void submit(TableUpdate change) {
        world.later(() -> enqueue(change, _ -> {}));
    }

    public void sweep() {
        Set<String> named = table.names(base);
        for (String key : table.store.keySet()) {
            if (named.contains(key)) {
                continue;
            }
            if (Garbage.isCondemned(key, base) || table.bug == Bug.DELETE_WITHOUT_CONDEMNING) {
                garbage.addFound(key, base);
            } else if (table.random.nextInt(8) == 0) {
                submit(new TableUpdate.Condemn(ObjectKeys.version(key) + 1));
            }
        }
    }

    public void collect() {
        Garbage.Horizon at = garbage.observe(base, world.nowMillis());
        table.horizon = Math.max(table.horizon, at.version());
        List<Garbage.Versions> inUse =
                world.inUse().map(root -> Garbage.Versions.of(root.version())).toList();
        List<String> keys = garbage.deletable(at, table.bug == Bug.IGNORE_PINS ? List.of() : inUse);
        garbage.deleted(keys);
        world.later(() -> keys.forEach(table.store::remove));
    }
}

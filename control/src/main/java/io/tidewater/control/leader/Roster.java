package io.tidewater.control.leader;

import io.tidewater.control.plan.Cpu;
import io.tidewater.control.plan.Health;
import io.tidewater.control.plan.Load;
import io.tidewater.control.plan.Usage;
import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.Report;
import io.tidewater.control.state.Change;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.Draft;
import io.tidewater.control.state.Feed;
import io.tidewater.spi.cluster.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps in touch with every member. One call, the sync, carries news out and reports back, and its silence or refusal
 * is the only evidence on which a node is taken for down. A peer's suspicion or a broken connection brings the
 * next sync forward, and a suspect gets less time to answer it.
 */
final class Roster implements Health {
    private static final long ARRIVAL_MILLIS = 2_000;
    /** The leader is called far more often than this, so a longer gap means that it was paused itself. */
    private static final long OWN_PAUSE_MILLIS = 150;
    /** When one node in this many answers late, the cause is likely shared, and all get the time that those have earned. */
    private static final int SHARED_ONE_IN = 32;

    private final Timing timing;
    private final Controller.Effects effects;
    private final Feed feed;
    private final Dispatch dispatch;
    private final NavigableMap<String, Contact> contacts = new TreeMap<>();
    private final Suspicions suspicions = new Suspicions();
    private final Outcasts outcasts;
    private final Outliers outliers = new Outliers();

    /** Runs that have just registered, and so are known to be alive before their first report. */
    private final Set<String> newcomers = new HashSet<>();

    /** By node, what it has measured since the state last changed. */
    private final Map<String, Load> loads = new HashMap<>();

    private ControlState state;
    private List<String> awaited = List.of();
    private long nowMillis;
    private long arrivedAtMillis;
    private long caughtUpPublishedAtMillis;
    private long sharedExtraMillis;
    private boolean changed = true;
    private boolean quiet;
    private boolean leaseShort;

    Roster(ControlState state, Timing timing, Controller.Effects effects, long nowMillis) {
        this.state = state;
        this.timing = timing;
        this.effects = effects;
        this.outcasts = new Outcasts(timing.replaceAfterMillis());
        this.feed = new Feed(state);
        this.dispatch = new Dispatch(feed, nowMillis);
        this.nowMillis = nowMillis;
        this.caughtUpPublishedAtMillis = nowMillis;
        this.arrivedAtMillis = nowMillis;
        followMembers();
    }

    void advanceTo(long millis) {
        long gapMillis = millis - nowMillis;
        if (gapMillis > OWN_PAUSE_MILLIS) {
            contacts.values().forEach(contact -> contact.excuse(gapMillis));
        }
        nowMillis = millis;
    }

    /** Returns the state after the change, which may be an empty one. */
    ControlState committed(Change change, byte[] encoded) {
        if (change.version() != state.version()) {
            state = feed.take(change, encoded);
            loads.clear();
            followMembers();
        }
        return state;
    }

    /** A change is being proposed. */
    void beginProof() {
        leaseShort = false;
        contacts.values().forEach(Contact::beginProof);
    }

    /** That change has committed. The syncs that follow renew the leases. */
    void proved() {
        contacts.values().forEach(contact -> contact.proved(state));
        // Writes and reads wait until these have the news, so they get it first, and within the leader's own budget.
        Stream.of(
                        state.ring(),
                        state.cluster().reads().hubs(),
                        state.cluster().reads().readers())
                .flatMap(List::stream)
                .filter(contacts::containsKey)
                .forEach(nodeId -> syncIfDue(nodeId, Objects.requireNonNull(contacts.get(nodeId))));
        syncAll();
    }

    /** Whether a node has said so since the last proof began. */
    boolean isAnyLeaseShort() {
        return leaseShort;
    }

    /** A run's registration is being recorded. */
    void admit(Member member) {
        contacts.put(member.id(), new Contact(member.runId(), false, contacts.get(member.id()), timing, nowMillis));
        forget(member.id());
        outliers.admit(member.id(), false, nowMillis);
        newcomers.add(member.id());
        arrivedAtMillis = nowMillis;
    }

    void noteSilence(String nodeId, long sinceMillis, boolean refusing) {
        Contact contact = contacts.get(nodeId);
        if (contact != null) {
            contact.silentSince(sinceMillis);
            if (refusing) {
                contact.refusedBefore(nowMillis);
            }
        }
    }

    void noteDownSince(String nodeId, long sinceMillis) {
        Contact contact = contacts.get(nodeId);
        if (contact != null) {
            contact.downSince(sinceMillis);
        }
    }

    void syncAll() {
        shareExtraTime();
        gatherAwaited();
        outcasts.update(suspicions.cuts(this::areCut), nowMillis);
        quiet = true;
        contacts.forEach((nodeId, contact) -> {
            boolean wasDown = contact.isDown();
            contact.checkSilence(sharedExtraMillis, nowMillis);
            noteVerdict(nodeId, contact, wasDown);
            syncIfDue(nodeId, contact);
        });
    }

    void syncSoon(String nodeId) {
        Contact contact = contacts.get(nodeId);
        if (contact != null) {
            contact.want();
            syncIfDue(nodeId, contact);
        }
    }

    void answered(String nodeId, long runId, Report report) {
        Contact contact = awaited(nodeId, runId);
        if (contact == null) {
            return;
        }
        Report before = contact.report();
        boolean wasDown = contact.isDown();
        contact.answered(report, nowMillis);
        noteVerdict(nodeId, contact, wasDown);
        if (!contact.isDown()) {
            leaseShort |= report.leaseShort();
            changed |= before == null
                    || before.caughtUp() != report.caughtUp()
                    || before.leaving() != report.leaving()
                    || before.impaired() != report.impaired()
                    || before.cold() != report.cold()
                    || before.prepared() != report.prepared()
                    || !report.started().isEmpty()
                    || !report.exhausted().isEmpty();
            if (report.load() != null && report.version() == state.version()) {
                loads.put(nodeId, report.load());
            }
            if (before != null && report.version() > before.version()) {
                dispatch.offer(Objects.requireNonNull(state.members().get(nodeId)), report.version());
            }
            noteSuspects(nodeId, report.suspects());
            syncIfDue(nodeId, contact);
        }
    }

    void failed(String nodeId, long runId, boolean refused) {
        Contact contact = awaited(nodeId, runId);
        if (contact != null) {
            boolean wasDown = contact.isDown();
            contact.failed(refused, nowMillis);
            quiet = false;
            noteVerdict(nodeId, contact, wasDown);
        }
    }

    /** Whether anything that could alter a decision was heard since the last call. */
    boolean takeChanged() {
        boolean result = changed;
        changed = false;
        return result;
    }

    Map<String, Load> loads() {
        return loads;
    }

    boolean isQuiet() {
        return quiet;
    }

    boolean hasSuspicions() {
        return !suspicions.isEmpty();
    }

    /** Writes the verdicts, and what the nodes say of themselves, into the members. */
    void updateMembers(Draft draft) {
        // When many are impaired, as in an outage of the store, moving work would help nobody. Those outside the ring
        // may not notice one.
        boolean relievesImpaired = areFewImpaired(contacts.keySet()) && areFewImpaired(draft.ring());
        boolean publishes = nowMillis - caughtUpPublishedAtMillis >= Timing.publishCaughtUpMillis(contacts.size());
        caughtUpPublishedAtMillis = publishes ? nowMillis : caughtUpPublishedAtMillis;
        List<Map<String, Integer>> answerTimes = new ArrayList<>();
        forEachReport((_, report) -> answerTimes.add(report.answerMicros()));
        outliers.judge(answerTimes, List.of(draft.ring(), draft.reads().readers()), nowMillis);
        draft.members().replaceAll((nodeId, member) -> {
            Contact contact = contacts.get(nodeId);
            if (contact == null || member.state() == Member.State.GONE) {
                return member;
            }
            Report report = contact.report();
            if (report == null) {
                return contact.isDown() ? Members.with(member, Member.State.DOWN, false) : member;
            }
            boolean leaving = report.leaving()
                    || (report.impaired() && relievesImpaired)
                    || draft.ledger().draining().contains(nodeId);
            return Members.with(
                    member.with(report.cold(), member.duty()),
                    leaving ? Member.State.LEAVING : Member.State.UP,
                    publishes ? report.caughtUp() : member.caughtUp());
        });
    }

    void forEachReport(BiConsumer<String, Report> action) {
        contacts.forEach((nodeId, contact) -> {
            Report report = contact.report();
            if (report != null) {
                action.accept(nodeId, report);
            }
        });
    }

    boolean hasReports() {
        return contacts.values().stream().anyMatch(contact -> contact.report() != null);
    }

    /** Of the nodes that answer. */
    long smallestMemoryBytes() {
        return contacts.values().stream()
                .map(Contact::report)
                .mapToLong(report -> report == null ? Long.MAX_VALUE : report.memoryBytes())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** The lowest version that a running member is known to have. */
    long versionKnownToAll() {
        long lowest = state.version();
        for (Contact contact : contacts.values()) {
            Report report = contact.report();
            if (!contact.isDown()) {
                lowest = Math.min(lowest, report == null ? 0 : report.version());
            }
        }
        return lowest;
    }

    /** The lowest version that any member is known to have, whether it seems to be running or not. */
    long versionConfirmedByAll() {
        return contacts.values().stream().anyMatch(Contact::isDown) ? 0 : versionKnownToAll();
    }

    boolean wasAliveWithin(String nodeId, long millis) {
        return matches(nodeId, contact -> contact.wasAliveAfter(nowMillis - millis));
    }

    boolean isDown(String nodeId) {
        return matches(nodeId, Contact::isDown) || !contacts.containsKey(nodeId);
    }

    @Override
    public boolean isAnswering(String nodeId) {
        return newcomers.contains(nodeId) || matches(nodeId, contact -> contact.report() != null);
    }

    @Override
    public boolean isSteady(String nodeId) {
        return matches(nodeId, contact -> contact.isSteady(nowMillis)) && !outcasts.contains(nodeId);
    }

    @Override
    public boolean isCaughtUp(String nodeId) {
        return matches(
                nodeId, contact -> contact.report() != null && contact.report().caughtUp());
    }

    @Override
    public boolean isStrained(String nodeId) {
        return extraMillis(nodeId) > timing.failureTimeoutMillis() / 2;
    }

    @Override
    public Cpu cpu(String nodeId) {
        Contact contact = contacts.get(nodeId);
        return contact == null ? Cpu.UNKNOWN : contact.cpu();
    }

    @Override
    public Usage usage(String nodeId) {
        Contact contact = contacts.get(nodeId);
        Report report = contact == null ? null : contact.report();
        return report == null ? Usage.NONE : report.usage();
    }

    @Override
    public boolean isSlow(String nodeId) {
        return outliers.isSlow(nodeId);
    }

    @Override
    public boolean isPrepared(String nodeId) {
        return matches(
                nodeId, contact -> contact.report() != null && contact.report().prepared());
    }

    @Override
    public boolean isLost(String nodeId) {
        return matches(nodeId, contact -> contact.isDownFor(timing.replaceAfterMillis(), nowMillis))
                || outcasts.isLost(nodeId, nowMillis);
    }

    @Override
    public boolean areCut(String nodeId, String otherId) {
        return !suspicions.isEmpty()
                && suspicions.showCut(nodeId, otherId, nowMillis - Math.max(extraMillis(nodeId), extraMillis(otherId)));
    }

    @Override
    public boolean areNodesArriving() {
        return nowMillis - arrivedAtMillis < ARRIVAL_MILLIS;
    }

    private boolean areFewImpaired(Collection<String> nodeIds) {
        return 3 * count(nodeIds, Report::impaired) <= nodeIds.size();
    }

    private long count(Collection<String> nodeIds, Predicate<Report> says) {
        return nodeIds.stream()
                .filter(nodeId -> matches(nodeId, contact -> contact.report() != null && says.test(contact.report())))
                .count();
    }

    private long extraMillis(String nodeId) {
        Contact contact = contacts.get(nodeId);
        return Math.max(sharedExtraMillis, contact == null ? 0 : contact.extraMillis(nowMillis));
    }

    private void gatherAwaited() {
        Set<String> nodeIds = new TreeSet<>();
        forEachReport((_, report) -> nodeIds.addAll(report.awaited()));
        nodeIds.removeIf(nodeId -> !matches(nodeId, Contact::isDown));
        awaited = List.copyOf(nodeIds);
    }

    private void shareExtraTime() {
        long[] earned = contacts.values().stream()
                .mapToLong(contact -> contact.sharedExtraMillis(nowMillis))
                .filter(millis -> millis > 0)
                .sorted()
                .toArray();
        int needed = Math.max(2, contacts.size() / SHARED_ONE_IN);
        sharedExtraMillis = earned.length < needed ? 0 : earned[earned.length - needed];
    }

    private boolean matches(String nodeId, Predicate<Contact> condition) {
        Contact contact = contacts.get(nodeId);
        return contact != null && condition.test(contact);
    }

    private @Nullable Contact awaited(String nodeId, long runId) {
        Contact contact = contacts.get(nodeId);
        return contact != null && contact.runId == runId && contact.isInFlight() ? contact : null;
    }

    private void followMembers() {
        for (String nodeId : List.copyOf(contacts.keySet())) {
            Member member = state.members().get(nodeId);
            if (member == null || member.state() == Member.State.GONE) {
                contacts.remove(nodeId);
                outliers.forget(nodeId);
                forget(nodeId);
            }
        }
        state.members().forEach((nodeId, member) -> {
            if (member.state() != Member.State.GONE && !contacts.containsKey(nodeId)) {
                contacts.put(
                        nodeId,
                        new Contact(member.runId(), member.state() == Member.State.DOWN, null, timing, nowMillis));
                outliers.admit(nodeId, member.duty() == Member.Duty.SLOW, nowMillis);
            }
        });
    }

    private void forget(String nodeId) {
        newcomers.remove(nodeId);
        suspicions.forgetSaidBy(nodeId);
    }

    private void noteVerdict(String nodeId, Contact contact, boolean wasDown) {
        if (contact.isDown() != wasDown) {
            changed = true;
            forget(nodeId);
            // What was said of it while it was down tells nothing about the links between living nodes.
            suspicions.forgetSaidOf(nodeId);
        }
    }

    private void noteSuspects(String reporter, List<String> suspects) {
        List<String> living =
                suspects.stream().filter(suspect -> !isDown(suspect)).toList();
        for (String suspect : suspicions.replace(reporter, living, nowMillis)) {
            Objects.requireNonNull(contacts.get(suspect)).suspect();
            syncSoon(suspect);
        }
    }

    private void syncIfDue(String nodeId, Contact contact) {
        Report report = contact.report();
        boolean behind = report != null && report.version() < state.version() && !report.applying();
        quiet &= !behind && !contact.isOverdue(nowMillis);
        long heartbeatMillis = Timing.heartbeatMillis(contacts.size());
        Member member = contact.isDue(behind, heartbeatMillis, nowMillis)
                ? state.members().get(nodeId)
                : null;
        if (member == null || member.runId() != contact.runId) {
            return;
        }
        ControlProtocol.Sync sync = report == null || !behind
                ? null
                : dispatch.news(member, report.version(), contact.wasReferredInVain(), this::isFitToServe, nowMillis);
        if (sync == null && contact.isDue(false, heartbeatMillis, nowMillis)) {
            sync = ControlProtocol.Sync.carrying(List.of(), member.runId());
        }
        if (sync != null) {
            contact.sent(sync, nowMillis);
            effects.sync(member, sync.with(contact.grant()).awaiting(awaited));
        }
    }

    /** Voters have enough to do, and one of them is the leader. */
    private boolean isFitToServe(Member source) {
        return !source.roles().contains(Member.Role.CONTROLLER)
                && matches(source.id(), contact -> contact.runId == source.runId() && !contact.isDown());
    }
}

package io.tidewater.control.leader;

import io.tidewater.control.plan.Planner;
import io.tidewater.control.protocol.ControlProtocol;
import io.tidewater.control.protocol.OperatorAdvice;
import io.tidewater.control.state.ControlState;
import io.tidewater.control.state.Draft;
import io.tidewater.control.state.Identity;
import io.tidewater.control.state.Ledger;
import io.tidewater.control.store.ClusterRecord;
import io.tidewater.control.store.Place;
import io.tidewater.spi.cluster.Member;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes that have asked to register, and the rules for letting them in and for starting an incarnation. */
final class Admissions {
    /** How long a restore waits for ingest nodes that are not voters, since they may have logs too. */
    static final long STRAGGLER_MILLIS = 10_000;

    /** An applicant repeats its request more often than this. */
    private static final long FORGET_AFTER_MILLIS = 3_000;

    private static final String LOST_ID = "node %s to start afresh, since this process has lost its ID";

    private record Applicant(ControlProtocol.Registration registration, long heardAtMillis) {}

    private final List<String> voters;
    private final NavigableMap<String, Applicant> applicants = new TreeMap<>();
    private Map<String, String> voterAddresses = Map.of();
    private boolean logsDiscarded;

    Admissions(List<String> voters) {
        this.voters = voters;
    }

    void noteVoterAddresses(Map<String, String> addresses) {
        voterAddresses = addresses;
    }

    void add(ControlProtocol.Registration registration, long nowMillis) {
        applicants.put(registration.member().id(), new Applicant(registration, nowMillis));
    }

    /** An operator has given up the surviving logs before there is a state to record that in. */
    void discardLogs() {
        logsDiscarded = true;
    }

    /** It was for the wait that has now ended, and allows no later restore. */
    void forgetOperatorsWord() {
        logsDiscarded = false;
    }

    boolean areLogsDiscarded() {
        return logsDiscarded;
    }

    /** What keeps this node out of a running cluster, if anything. */
    @Nullable
    String obstacle(ControlProtocol.Registration registration, ControlState state, Roster roster) {
        Member applicant = registration.member();
        String misfit = misfit(registration, state.incarnation(), state.ledger());
        if (misfit != null) {
            return misfit;
        }
        if (hasLostId(registration, state)) {
            return LOST_ID.formatted(applicant.id());
        }
        return Succession.obstacle(
                registration, state.members().get(applicant.id()), roster, voterAddresses.get(applicant.id()));
    }

    /** Why this node does not belong in that incarnation of that cluster, if it does not. */
    private static @Nullable String misfit(ControlProtocol.Registration registration, long incarnation, Ledger ledger) {
        String nodeId = registration.member().id();
        Identity identity = registration.identity();
        if (identity.isOfAnotherCluster(ledger.clusterId())) {
            return "an operator to empty the folder of node %s, which belongs to cluster %016x while this is %016x"
                    .formatted(nodeId, identity.clusterId(), ledger.clusterId());
        }
        if (registration.member().build().newestLevel() < ledger.requiredLevel()) {
            return "an operator to start node %s on a release that has feature level %d"
                    .formatted(nodeId, ledger.requiredLevel());
        }
        if (identity.incarnation() > incarnation) {
            return "a controller of incarnation %d, which has replaced this one of incarnation %d"
                    .formatted(identity.incarnation(), incarnation);
        }
        if (identity.livedIn() != 0 && identity.livedIn() != incarnation) {
            return "node %s to start afresh, since it has run in incarnation %d while the cluster is at %d"
                    .formatted(nodeId, identity.livedIn(), incarnation);
        }
        if (isDisplaced(registration, ledger)) {
            return LOST_ID.formatted(nodeId);
        }
        long logIncarnation = registration.logIncarnation();
        if (logIncarnation != 0 && logIncarnation != incarnation && !ledger.logsDiscarded()) {
            return "an operator to discard the logs on node %s, which are of incarnation %d while the cluster is at %d. Empty its folder, or run %s"
                    .formatted(nodeId, logIncarnation, incarnation, OperatorAdvice.DISCARD_LOGS);
        }
        return null;
    }

    /**
     * Such a run takes its logs for current, while another may have acknowledged rows in its name. A new run does not. The
     * ledger forgets runs, so it is also enough that a later state than the run's own lacks it.
     */
    static boolean hasLostId(ControlProtocol.Registration registration, ControlState state) {
        Member run = registration.member();
        Member known = state.members().get(run.id());
        boolean isOvertaken = registration.shownInVersion() != 0
                && registration.shownInVersion() < state.version()
                && registration.identity().livedIn() == state.incarnation()
                && !registration.identity().isOfAnotherCluster(state.ledger().clusterId());
        // At the same place, it is the registered run that has ended.
        boolean isLacking = known == null || (known.runId() != run.runId() && !Succession.hasEnded(known, run));
        return isDisplaced(registration, state.ledger()) || (isOvertaken && isLacking);
    }

    private static boolean isDisplaced(ControlProtocol.Registration registration, Ledger ledger) {
        return ledger.displaced().runIds().contains(registration.member().runId());
    }

    /** What keeps a new incarnation from starting from this record, if anything. An operator can overrule the objection. */
    @Nullable
    String obstacleToFounding(ClusterRecord record, @Nullable String objection, long ledForMillis, long nowMillis) {
        applicants.values().removeIf(applicant -> nowMillis - applicant.heardAtMillis() > FORGET_AFTER_MILLIS);
        if (objection != null && !logsDiscarded) {
            return objection;
        }
        List<String> withLogs = registrations()
                .filter(registration -> registration.logIncarnation() != 0)
                .map(registration -> registration.member().id())
                .toList();
        if (!withLogs.isEmpty() && !logsDiscarded) {
            return "the voters' disks to come back, or an operator to discard the logs that survive on %s with %s, which loses the rows that are not durable"
                    .formatted(String.join(", ", withLogs), OperatorAdvice.DISCARD_LOGS);
        }
        List<String> absent = Stream.concat(voters.stream(), record.ingestNodes().stream())
                .filter(nodeId -> !applicants.containsKey(nodeId))
                .distinct()
                .toList();
        if (!absent.isEmpty() && ledForMillis < STRAGGLER_MILLIS) {
            return "%s to say whether they have logs".formatted(String.join(", ", absent));
        }
        long ingestNodes = countIngestNodes(registrations()
                .filter(registration -> !registration.identity().isOfAnotherCluster(record.clusterId()))
                .map(ControlProtocol.Registration::member));
        if (!record.tables().isEmpty() && ingestNodes < Planner.REPLICAS) {
            return "%d ingest nodes to restore the tables on; %d are up".formatted(Planner.REPLICAS, ingestNodes);
        }
        return null;
    }

    /** Among these members, and the applicants that belong with them. */
    long countIngestNodes(Collection<Member> members, long incarnation, Ledger ledger) {
        return countIngestNodes(Stream.concat(
                members.stream(), fitting(incarnation, ledger).map(ControlProtocol.Registration::member)));
    }

    /** By ID, where the voters among the applicants run. */
    Map<String, String> places() {
        return placesOf(registrations().map(ControlProtocol.Registration::member));
    }

    /** Lets the store vouch for the members' places, once it has forgotten any earlier ones. */
    void offerPlaces(Draft draft) {
        if (draft.ledger().places().isEmpty()) {
            Stream<Member> seated = voters.stream().map(draft.members()::get).filter(Objects::nonNull);
            draft.setLedger(draft.ledger().withPlaces(Place.vouchable(placesOf(seated), voters)));
        }
    }

    private Map<String, String> placesOf(Stream<Member> some) {
        Map<String, String> places = new TreeMap<>();
        some.filter(member -> voters.contains(member.id())).forEach(voter -> places.put(voter.id(), voter.place()));
        return places;
    }

    private static long countIngestNodes(Stream<Member> members) {
        return members.filter(member -> member.roles().contains(Member.Role.INGEST))
                .map(Member::id)
                .distinct()
                .count();
    }

    long highestLogIncarnation() {
        return registrations()
                .mapToLong(ControlProtocol.Registration::logIncarnation)
                .max()
                .orElse(0);
    }

    /** Makes members of the applicants that belong here. Those that asked while the state was in doubt are judged only now. */
    void admitInto(Draft draft, long incarnation, Roster roster) {
        fitting(incarnation, draft.ledger())
                .filter(asked -> Succession.obstacle(
                                asked,
                                draft.members().get(asked.member().id()),
                                roster,
                                voterAddresses.get(asked.member().id()))
                        == null)
                .map(ControlProtocol.Registration::member)
                .forEach(member -> {
                    Member known = draft.members().get(member.id());
                    if (known == null || known.runId() != member.runId() || known.state() == Member.State.GONE) {
                        if (known != null && !Succession.hasEnded(known, member)) {
                            draft.setLedger(draft.ledger()
                                    .withDisplaced(draft.ledger().displaced().with(known.runId())));
                        }
                        boolean draining = draft.ledger().draining().contains(member.id());
                        draft.members()
                                .put(
                                        member.id(),
                                        Members.with(member, draining ? Member.State.LEAVING : Member.State.UP, false));
                        roster.admit(member);
                    }
                });
        applicants.clear();
    }

    private Stream<ControlProtocol.Registration> fitting(long incarnation, Ledger ledger) {
        return registrations().filter(registration -> misfit(registration, incarnation, ledger) == null);
    }

    private Stream<ControlProtocol.Registration> registrations() {
        return applicants.values().stream().map(Applicant::registration);
    }
}

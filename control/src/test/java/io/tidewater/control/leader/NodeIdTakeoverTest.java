package io.tidewater.control.leader;

import static io.tidewater.control.leader.Placements.createTables;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.protocol.ControlProtocol.Claim;
import io.tidewater.control.protocol.ControlProtocol.Folder;
import io.tidewater.control.protocol.ControlProtocol.Folder.Joined;
import io.tidewater.control.protocol.ControlProtocol.Registration;
import io.tidewater.control.protocol.VoterResponse;
import io.tidewater.control.state.ClusterIdentity;
import io.tidewater.control.state.Command;
import io.tidewater.core.Build;
import io.tidewater.spi.cluster.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which run gets a node's ID. The first one's folder has ID 0, as after an upgrade. The others never answer, so they are soon down. */
class NodeIdTakeoverTest {
    private static final long NEW_FOLDER = 7;
    private static final Folder UPGRADED = new Folder(Joined.BEFORE_UPGRADE, List.of());

    private final Simulation cluster = new Simulation(1, 4, 0);
    private final Member first = cluster.nodes.get("n3").member;
    private final String home = first.nativeAddress();
    private final Folder firstFolder = new Folder(Joined.WITH_RECORDED_RUN, List.of(first.runId()));
    private long lastRunId = first.runId();

    @BeforeEach
    void settle() {
        createTables(cluster, 30);
        cluster.settle();
    }

    /** Its log would count in a recovery, although its successor has acknowledged rows that it lacks. */
    @Test
    void aDisplacedRunDoesNotGetItsIdBackWhenItsSuccessorIsDown() {
        Member successor = replaceAt("elsewhere");
        assertThat(holder().state()).isEqualTo(Member.State.DOWN);

        VoterResponse answer = ask(new Registration(first, 0, ClusterIdentity.UNKNOWN));

        assertThat(holder().runId()).isEqualTo(successor.runId());
        assertThat(answer.verdict()).isEqualTo(VoterResponse.Verdict.REPLACED);
    }

    @Test
    void aDisplacedRunStaysOutAfterTheMetadataHasForgottenIt() {
        ClusterIdentity identity = ClusterIdentity.UNKNOWN.memberOf(cluster.state());
        long version = cluster.state().version();
        for (int run = 1; run <= 130; run++) {
            replaceAt("at " + run);
        }
        assertThat(cluster.state().metadata().displaced().runIds()).doesNotContain(first.runId());

        assertThat(ask(new Registration(first, 0, identity, version, Claim.NEW)).verdict())
                .isEqualTo(VoterResponse.Verdict.REPLACED);
        // A leader that has been deposed knows less than the node, and must not end it.
        assertThat(ask(new Registration(first, 0, identity, Long.MAX_VALUE, Claim.NEW))
                        .verdict())
                .isEqualTo(VoterResponse.Verdict.NONE);
        assertThat(holder().runId()).isNotEqualTo(first.runId());
    }

    @Test
    void aRemovedRunIsNeverAMemberAgain() {
        cluster.request(new Command.Drain("n3", true));
        cluster.settle();
        stopFirst();
        assertThat(cluster.request(new Command.Remove("n3")).refusal()).isNull();

        VoterResponse answer = ask(new Registration(first, 0, ClusterIdentity.UNKNOWN));

        assertThat(cluster.state().members()).doesNotContainKey("n3");
        assertThat(answer.verdict()).isEqualTo(VoterResponse.Verdict.REPLACED);
    }

    @Test
    void aReplacedFolderStaysOutAtAnyAddressUntilItsSuccessorIsDeclaredGone() {
        replaceAt("elsewhere");
        Folder successorsFolder = current();
        cluster.elect(100);

        assertThat(getsId(run(home, 0), firstFolder)).isFalse();
        assertThat(getsId(run(home, 0), UPGRADED)).as("from release 0.3.0").isFalse();
        assertThat(getsId(run("elsewhere", 0).at("another machine"), firstFolder))
                .isFalse();

        assertThat(cluster.request(new Command.DeclareGone("n3")).refusal()).isNull();
        assertThat(getsId(run(home, 0), firstFolder)).isTrue();
        assertThat(getsId(run("elsewhere", NEW_FOLDER), successorsFolder)).isFalse();
    }

    @Test
    void aReplacedFolderThatAsksWhileANewLeaderWaitsForTheRecordStaysOut() {
        Member successor = replaceAt("elsewhere");
        Registration old =
                new Registration(run(home, 0), 0, ClusterIdentity.UNKNOWN, 0, new Claim(firstFolder, 0, false));

        cluster.toLeader(leader -> {
            leader.awaitRecord(true);
            leader.register(old);
            leader.awaitRecord(false);
        });
        cluster.run(1_000);

        assertThat(holder().runId()).isEqualTo(successor.runId());
    }

    @Test
    void withoutPlacesARunThatLostItsAddressToAnotherFolderStaysOut() {
        ClusterIdentity identity = ClusterIdentity.UNKNOWN.memberOf(cluster.state());
        long version = cluster.state().version();
        stopFirst();
        Member successor = run(home, NEW_FOLDER).at("");
        ask(new Registration(successor, 0, ClusterIdentity.UNKNOWN));

        ask(new Registration(first, 0, identity, version, Claim.NEW));

        assertThat(holder().runId()).isEqualTo(successor.runId());
    }

    @Test
    void aFolderGoesOnAfterARebootOrAMoveAndTheCopyThatItLeftBehindStaysOut() {
        stopFirst();

        assertThat(getsId(run(home, 0).at("second boot"), UPGRADED)).isTrue();
        Folder beforeMove = current();
        assertThat(getsId(run("elsewhere", 0), beforeMove)).isTrue();
        assertThat(getsId(run(home, 0), beforeMove)).isFalse();
        assertThat(getsId(run("elsewhere", 0).at("third boot"), beforeMove))
                .as("rolled back to before the move")
                .isTrue();
        assertThat(getsId(run(home, 0), current())).as("moved back").isTrue();
    }

    /** Both have the ID 0, and neither has recorded a run. */
    @Test
    void aFolderThatWasReplacedBeforeFoldersHadIdsStaysOut() {
        stopFirst();
        assertThat(getsId(run("elsewhere", 0), Folder.EMPTY))
                .as("its successor")
                .isTrue();

        assertThat(getsId(run(home, 0), UPGRADED)).isFalse();
        assertThat(getsId(run("elsewhere", 0).at("second boot"), UPGRADED))
                .as("its successor, upgraded")
                .isTrue();
        assertThat(getsId(run(home, 0), UPGRADED)).isFalse();
    }

    /** As one of release 0.2.0, or after damage. */
    @Test
    void aFolderWithLogsAndNoRecordOfItsMembershipIsNotEmpty() {
        Member successor = replaceAt("elsewhere");

        ask(new Registration(run(home, 8), cluster.state().incarnation(), ClusterIdentity.UNKNOWN));
        assertThat(holder().runId()).isEqualTo(successor.runId());

        Member own = run("elsewhere", 9).at("second boot");
        ask(new Registration(own, cluster.state().incarnation(), ClusterIdentity.UNKNOWN));
        assertThat(holder().runId()).isEqualTo(own.runId());
    }

    @Test
    void aCopyThatWasLeftBehindStaysOutAtANewAddress() {
        stopFirst();
        Folder beforeMove = current();
        assertThat(getsId(run("elsewhere", 0), beforeMove))
                .as("the folder that moved")
                .isTrue();

        assertThat(getsId(run("a third address", 0), beforeMove)).isFalse();
    }

    @Test
    void onlyAnUpgradedFolderFollowsTheVotersSettingToANewAddress() {
        stopFirst();
        cluster.toLeader(leader -> leader.noteVoterAddresses(Map.of("n3", "elsewhere")));

        assertThat(getsId(run("a third address", 0), UPGRADED)).isFalse();
        assertThat(getsId(run("elsewhere", 0), new Folder(Joined.WITH_RECORDED_RUN, List.of(-1L))))
                .isFalse();
        assertThat(getsId(run("elsewhere", 0), UPGRADED)).isTrue();
    }

    @Test
    void anEarlierFolderThatIsPutInTheHoldersOwnPlaceIsAnOldDisk() {
        replaceAt("elsewhere");

        assertThat(getsId(run("elsewhere", 0), firstFolder)).isTrue();
    }

    @Test
    void aProcessThatHasRunBesideTheHolderDoesNotGetTheIdInItsPause() {
        Member second = run("elsewhere", NEW_FOLDER);
        assertThat(ask(new Registration(second, 0, ClusterIdentity.UNKNOWN)).verdict())
                .isEqualTo(VoterResponse.Verdict.NONE);
        assertThat(ask(new Registration(second, 0, ClusterIdentity.UNKNOWN, 0, new Claim(Folder.EMPTY, 10_000, false)))
                        .verdict())
                .isEqualTo(VoterResponse.Verdict.TAKEN);
        cluster.nodes.get("n3").condition = Simulation.Condition.PAUSED;
        cluster.elect(100);
        cluster.run(20_000);

        ask(new Registration(second, 0, ClusterIdentity.UNKNOWN, 0, new Claim(Folder.EMPTY, 40_000, true)));

        assertThat(holder().runId()).isEqualTo(first.runId());
        assertThat(holder().state()).isEqualTo(Member.State.DOWN);
    }

    private void stopFirst() {
        cluster.kill("n3");
        cluster.run(10_000);
    }

    private Member replaceAt(String address) {
        stopFirst();
        Member successor = run(address, NEW_FOLDER);
        ask(new Registration(successor, 0, ClusterIdentity.UNKNOWN));
        assertThat(holder().runId()).isEqualTo(successor.runId());
        return successor;
    }

    private Member run(String address, long folderId) {
        return new Member(
                "n3",
                ++lastRunId,
                address,
                "",
                "",
                first.roles(),
                Member.State.UP,
                false,
                address,
                folderId,
                false,
                Member.Duty.ON,
                Build.THIS,
                null);
    }

    private boolean getsId(Member run, Folder folder) {
        cluster.run(10_000);
        ask(new Registration(run, 0, ClusterIdentity.UNKNOWN, 0, new Claim(folder, 0, false)));
        return holder().runId() == run.runId();
    }

    private VoterResponse ask(Registration registration) {
        List<VoterResponse> answers = new ArrayList<>();
        cluster.register(registration, answers::add);
        cluster.run(10_000);
        return answers.getFirst();
    }

    /** The folder from which the holder ran. */
    private Folder current() {
        return new Folder(Joined.WITH_RECORDED_RUN, List.of(holder().runId()));
    }

    private Member holder() {
        return cluster.state().members().get("n3");
    }
}

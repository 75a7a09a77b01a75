package io.tidewater.control.leader;

import static io.tidewater.control.leader.Placements.createTables;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.control.protocol.Answer;
import io.tidewater.control.protocol.ControlProtocol.Claim;
import io.tidewater.control.protocol.ControlProtocol.Registration;
import io.tidewater.control.state.Command;
import io.tidewater.control.state.Identity;
import io.tidewater.spi.cluster.Member;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which run gets a node's ID. The first one's folder has ID 0, as after an upgrade. The others never answer, so they are soon down. */
class SuccessionTest {
    private static final long NEW_FOLDER = 7;

    private final Simulation cluster = new Simulation(1, 4, 0);
    private final Member first = cluster.nodes.get("n3").member;
    private final String home = first.nativeAddress();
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

        Answer answer = ask(new Registration(first, 0, Identity.UNKNOWN));

        assertThat(holder().runId()).isEqualTo(successor.runId());
        assertThat(answer.verdict()).isEqualTo(Answer.Verdict.REPLACED);
    }

    @Test
    void aDisplacedRunStaysOutAfterTheLedgerHasForgottenIt() {
        Identity identity = Identity.UNKNOWN.memberOf(cluster.state());
        long version = cluster.state().version();
        for (int run = 1; run <= 130; run++) {
            replaceAt("at " + run);
        }
        assertThat(cluster.state().ledger().displaced().runIds()).doesNotContain(first.runId());

        assertThat(ask(new Registration(first, 0, identity, version, Claim.NEW)).verdict())
                .isEqualTo(Answer.Verdict.REPLACED);
        // A leader that has been deposed knows less than the node, and must not end it.
        assertThat(ask(new Registration(first, 0, identity, Long.MAX_VALUE, Claim.NEW))
                        .verdict())
                .isEqualTo(Answer.Verdict.NONE);
        assertThat(holder().runId()).isNotEqualTo(first.runId());
    }

    @Test
    void aRemovedRunIsNeverAMemberAgain() {
        cluster.request(new Command.Drain("n3", true));
        cluster.settle();
        stopFirst();
        assertThat(cluster.request(new Command.Remove("n3")).refusal()).isNull();

        Answer answer = ask(new Registration(first, 0, Identity.UNKNOWN));

        assertThat(cluster.state().members()).doesNotContainKey("n3");
        assertThat(answer.verdict()).isEqualTo(Answer.Verdict.REPLACED);
    }

    @Test
    void aReplacedFolderStaysOutAtAnyAddressUntilItsSuccessorIsDeclaredGone() {
        replaceAt("elsewhere");
        cluster.elect(100);

        assertThat(getsId(run(home, 0), home)).isFalse();
        assertThat(getsId(run(home, 0), "")).as("from release 0.3.0").isFalse();
        assertThat(getsId(run("elsewhere", 0).at("another machine"), home)).isFalse();

        assertThat(cluster.request(new Command.DeclareGone("n3")).refusal()).isNull();
        assertThat(getsId(run(home, 0), home)).isTrue();
        assertThat(getsId(run("elsewhere", NEW_FOLDER), "elsewhere")).isFalse();
    }

    @Test
    void aReplacedFolderThatAsksWhileANewLeaderWaitsForTheRecordStaysOut() {
        Member successor = replaceAt("elsewhere");
        Registration old = new Registration(run(home, 0), 0, Identity.UNKNOWN, 0, new Claim(home, 0, false));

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
        Identity identity = Identity.UNKNOWN.memberOf(cluster.state());
        long version = cluster.state().version();
        stopFirst();
        Member successor = run(home, NEW_FOLDER).at("");
        ask(new Registration(successor, 0, Identity.UNKNOWN));

        ask(new Registration(first, 0, identity, version, Claim.NEW));

        assertThat(holder().runId()).isEqualTo(successor.runId());
    }

    @Test
    void aFolderGoesOnAfterARebootOrAMoveAndTheCopyThatItLeftBehindStaysOut() {
        stopFirst();

        assertThat(getsId(run(home, 0).at("second boot"), "")).isTrue();
        assertThat(getsId(run("elsewhere", 0), home)).isTrue();
        assertThat(getsId(run(home, 0), home)).isFalse();
        assertThat(getsId(run("elsewhere", 0).at("third boot"), home))
                .as("rolled back to before the move")
                .isTrue();
        assertThat(getsId(run(home, 0), "elsewhere")).as("moved back").isTrue();
    }

    /** The replaced one should stay out, but both have the ID 0, and neither says where it was a member. */
    @Test
    void expectedFailureOfAFolderThatWasReplacedBeforeFoldersHadIds() {
        stopFirst();
        assertThat(getsId(run("elsewhere", 0), ""))
                .as("its successor, upgraded")
                .isTrue();

        assertThat(getsId(run(home, 0), "")).isTrue();
    }

    /** The copy should stay out, but it looks like the holder's own disk after a rollback and a move. */
    @Test
    void expectedFailureOfACopyThatWasLeftBehindAndStartsAtANewAddress() {
        stopFirst();
        assertThat(getsId(run("elsewhere", 0), home))
                .as("the folder that moved")
                .isTrue();

        assertThat(getsId(run("a third address", 0), home)).isTrue();
    }

    @Test
    void anEarlierFolderThatIsPutInTheHoldersOwnPlaceIsAnOldDisk() {
        replaceAt("elsewhere");

        assertThat(getsId(run("elsewhere", 0), home)).isTrue();
    }

    @Test
    void aProcessThatHasRunBesideTheHolderDoesNotGetTheIdInItsPause() {
        Member second = run("elsewhere", NEW_FOLDER);
        assertThat(ask(new Registration(second, 0, Identity.UNKNOWN)).verdict()).isEqualTo(Answer.Verdict.NONE);
        assertThat(ask(new Registration(second, 0, Identity.UNKNOWN, 0, new Claim(null, 10_000, false)))
                        .verdict())
                .isEqualTo(Answer.Verdict.TAKEN);
        cluster.nodes.get("n3").condition = Simulation.Condition.PAUSED;
        cluster.elect(100);
        cluster.run(20_000);

        ask(new Registration(second, 0, Identity.UNKNOWN, 0, new Claim(null, 40_000, true)));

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
        ask(new Registration(successor, 0, Identity.UNKNOWN));
        assertThat(holder().runId()).isEqualTo(successor.runId());
        return successor;
    }

    private Member run(String address, long folderId) {
        return new Member("n3", ++lastRunId, address, "", "", first.roles(), Member.State.UP, false, address, folderId);
    }

    private boolean getsId(Member run, String joinedAt) {
        cluster.run(10_000);
        ask(new Registration(run, 0, Identity.UNKNOWN, 0, new Claim(joinedAt, 0, false)));
        return holder().runId() == run.runId();
    }

    private Answer ask(Registration registration) {
        List<Answer> answers = new ArrayList<>();
        cluster.register(registration, answers::add);
        cluster.run(10_000);
        return answers.getFirst();
    }

    private Member holder() {
        return cluster.state().members().get("n3");
    }
}

package io.tidewater.log.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.PartitionId;
import io.tidewater.core.Position;
import io.tidewater.log.Batches;
import io.tidewater.log.sim.Scheduler;
import io.tidewater.log.sim.SimDisk;
import io.tidewater.log.wal.Wal;
import io.tidewater.log.wal.WalBlock;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A block on its way from one log to another, with damage at each place where it can lie. */
class FollowingTest {
    private static final int NAME_OFFSET = 64;

    private final Log leader = new Log(1);
    private final Log follower = new Log(2);

    @Test
    void aFollowerAppliesWhatItWasSentAndNotWhatItsDiskHolds() {
        assertThat(follower.follow(leader.write(3))).isTrue();
        follower.damageLast();

        follower.replica.commit(follower.replica.lastNumber());

        assertThat(follower.replica.copyOfProducer("p").nextSequence()).isEqualTo(3);
        assertThatThrownBy(() -> follower.replica.read(4)).hasMessageContaining("checksum");
    }

    @Test
    void recordsThatWereCommittedLazilyAreInEverySnapshotAndProducer() {
        leader.write(3);
        leader.replica.commitLazily(leader.replica.lastNumber() - 1);
        assertThat(leader.replica.copyOfProducer("p").nextSequence()).isEqualTo(2);

        leader.replica.commitLazily(leader.replica.lastNumber());
        assertThat(leader.replica.snapshot().state().to()).isEqualTo(leader.replica.last());
    }

    @Test
    void aLongUncommittedTailIsReadBackAndChecked() {
        for (int batch = 0; batch < 1_000; batch++) {
            follower.follow(leader.write(1));
            follower.replica.commitHeard();
            if (batch == 0) {
                follower.damageLast();
            }
        }

        assertThatThrownBy(() -> follower.replica.commit(2)).hasMessageContaining("checksum");
    }

    @Test
    void aFollowerThatHasCaughtUpGivesBackTheHeapThatItTook() {
        follower.follow(leader.write(2_000));

        follower.replica.commit(follower.replica.lastNumber() - 2);

        assertThat(follower.replica.heads.heapBytes()).isLessThan(1 << 10);
        assertThat(follower.follow(leader.write(1))).isTrue();
        follower.replica.commit(follower.replica.lastNumber());
        assertThat(follower.replica.copyOfProducer("p").nextSequence()).isEqualTo(2_001);
    }

    @Test
    void aRecordThatIsDamagedInABlockIsNotTaken() {
        WalBlock block = leader.write(2);
        block.entries().set(ValueLayout.JAVA_BYTE, block.entries().byteSize() - 1, (byte) 7);

        assertThat(follower.follow(block)).isFalse();
        assertThat(follower.replica.lastNumber()).isEqualTo(2);
    }

    @Test
    void aBlockThatHasLeftTheBufferIsChecked() {
        long from = leader.wal.end();
        leader.write(2);
        leader.damageLast();
        leader.wal.finishTurn();

        assertThatThrownBy(() -> leader.wal.block(from, leader.wal.end())).hasMessageContaining("checksum");
    }

    @Test
    void trimmingMovesRecordsThatAreNotIndexedYet() {
        follower.replica.learnDurable(follower.replica.last());
        follower.follow(leader.write(1));
        follower.wal.startIncarnation(follower.wal.incarnation());
        follower.follow(leader.write(1));
        Trimmer trimmer = new Trimmer(follower.wal, follower.backlog, 1 << 30, 0, 1 << 10);

        for (int step = 0; step < 2; step++) {
            trimmer.step(List.of(follower.replica));
            follower.wal.sync();
            follower.scheduler.runFor(100);
        }

        assertThat(follower.wal.oldestClosedSegment()).isZero();
        assertThat(follower.replica.read(2).sequence()).isZero();
    }

    private static final class Log {
        final Scheduler scheduler = new Scheduler(1);
        final LogBacklog backlog = new LogBacklog(10_000, new ProducerBudget(1_000, 4_096));
        final Wal wal;
        final Replica replica;

        Log(int seed) {
            SimDisk disk = new SimDisk(scheduler);
            disk.attach(Runnable::run);
            wal = new Wal(disk, 1 << 20, new SplittableRandom(seed));
            replica = new Replica(new PartitionId(1, 0), wal, backlog);
            replica.installReceived();
            replica.append(LogRecord.Kind.START, Position.of(1, 0), LogRecord.Origin.NOBODY, Wal.NO_BYTES);
        }

        WalBlock write(int batches) {
            long from = wal.end();
            for (int batch = 0; batch < batches; batch++) {
                replica.append(
                        LogRecord.Kind.ROWS,
                        replica.last().position() + 1,
                        new LogRecord.Origin("p", replica.lastNumber() - 1, 0, 0),
                        Batches.counting(0, 1).bytes());
            }
            return wal.block(from, wal.end());
        }

        boolean follow(WalBlock block) {
            return block.forEach((bytes, crc) ->
                    replica.isFollowedBy(new LogRecord(bytes)) && replica.follow(new LogRecord(bytes), crc));
        }

        /** The simulated disk's pages can be written through their view. */
        void damageLast() {
            MemorySegment stored = replica.read(replica.lastNumber()).bytes();
            stored.set(ValueLayout.JAVA_BYTE, NAME_OFFSET, (byte) 'q');
        }
    }
}

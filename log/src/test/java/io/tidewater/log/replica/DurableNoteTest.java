package io.tidewater.log.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.PartitionId;
import io.tidewater.core.Position;
import io.tidewater.log.sim.Scheduler;
import io.tidewater.log.sim.SimDisk;
import io.tidewater.log.wal.EntryType;
import io.tidewater.log.wal.Wal;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DurableNoteTest {
    @Test
    void aMarkThatAFullDiskDidNotTakeIsNotVouchedForUntilItHas() {
        SimDisk disk = new SimDisk(new Scheduler(1));
        Wal wal = new Wal(disk, 4_096, new SplittableRandom(1));
        Replica replica =
                new Replica(new PartitionId(1, 0), wal, new LogBacklog(1_000, new ProducerBudget(100, 8 << 10)));
        replica.installReceived();
        replica.append(LogRecord.Kind.START, Position.of(1, 0), LogRecord.Origin.NOBODY, Wal.NO_BYTES);
        disk.full = true;
        while (wal.makeRoom(0)) {
            wal.append(EntryType.RECORD, Wal.NO_BYTES, Wal.NO_BYTES);
        }

        replica.learnDurable(replica.last());
        assertThat(replica.durableNumber()).isEqualTo(1);
        assertThat(replica.noteDurable()).isZero();

        disk.full = false;
        wal.tick(1_000, 0);
        assertThat(replica.noteDurable()).isEqualTo(1);
    }
}

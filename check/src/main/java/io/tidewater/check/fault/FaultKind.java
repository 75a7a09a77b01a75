package io.tidewater.check.fault;

import java.util.Locale;

/** What can be done to a cluster. */
public enum FaultKind {
    KILL(Group.PROCESS),
    KILL_ALL(Group.PROCESS),
    RESTART(Group.PROCESS),
    PAUSE(Group.PROCESS),
    CUT(Group.NETWORK),
    ONE_WAY_CUT(Group.NETWORK),
    MINORITY_CUT(Group.NETWORK),
    HUB_CUT(Group.NETWORK),
    LATE_NEWS(Group.NETWORK),
    CLOCK_JUMP(Group.CLOCK),
    EMPTY_DISK(Group.DISK),
    OLD_DISK(Group.DISK),
    CORRUPT_DISK(Group.DISK),
    LOSE_ALL_DISKS(Group.DISK),
    RUNNING_SURVIVORS(Group.RESTORE),
    PAUSED_SURVIVORS(Group.RESTORE),
    STOPPED_SURVIVORS(Group.RESTORE),
    DISK_FROM_BEFORE_RESTORE(Group.RESTORE),
    ALL_DISKS_FROM_BEFORE_RESTORE(Group.RESTORE),
    RESTORE_AFTER_OUTAGE(Group.RESTORE),
    OLD_BACKUP(Group.RESTORE),
    SECOND_CLUSTER(Group.RESTORE),
    STUTTER(Group.OTHER),
    KILL_ENGINE(Group.OTHER),
    DRAIN(Group.OTHER),
    REPLACE(Group.OTHER),
    STORE(Group.OTHER),
    OTHER_BUILD(Group.PROCESS),
    ROLLING_UPGRADE(Group.OTHER);

    public enum Group {
        PROCESS,
        NETWORK,
        CLOCK,
        DISK,
        RESTORE,
        OTHER
    }

    private final Group group;

    FaultKind(Group group) {
        this.group = group;
    }

    public Group group() {
        return group;
    }

    /** As on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}

package io.tidewater.control.leader;

import io.tidewater.spi.cluster.Member;

final class Members {
    private Members() {}

    static Member with(Member member, Member.State state, boolean caughtUp) {
        if (member.state() == state && member.caughtUp() == caughtUp) {
            return member;
        }
        return new Member(
                member.id(),
                member.runId(),
                member.nativeAddress(),
                member.httpAddress(),
                member.zone(),
                member.roles(),
                state,
                caughtUp,
                member.place(),
                member.folderId(),
                member.cold(),
                member.duty(),
                member.build(),
                member.slowAt());
    }
}

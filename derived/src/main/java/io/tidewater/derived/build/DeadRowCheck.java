package io.tidewater.derived.build;

import io.tidewater.derived.store.StageId;

/** Tells whether a view's pieces may do without a row on which the view fails, because it is dead. Calls block. */
public interface DeadRowCheck {
    boolean mayLeaveOut(PieceMaintenance.Shared shared, StageId view, int partition, long position);
}

package io.tidewater.derived.build;

import io.tidewater.derived.store.StageId;
import io.tidewater.scan.RowMask;

/** Tells which rows a view's pieces may do without if the view fails on them, because they are dead. Calls block. */
public interface DeadRowCheck {
    RowMask mayLeaveOut(PieceMaintenance.Shared shared, StageId view);
}

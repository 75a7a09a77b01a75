package io.tidewater.lake.sim;

/** A mistake in the driver, which the invariants must catch. */
public enum Bug {
    NONE,
    UNCONDITIONAL_PUT,
    CLEAN_UP_AFTER_UNKNOWN_OUTCOME,
    DELETE_WITHOUT_CONDEMNING,
    IGNORE_PINS,
    DURABLE_ON_UPLOAD
}

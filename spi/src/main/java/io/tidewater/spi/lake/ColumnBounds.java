package io.tidewater.spi.lake;

import org.jspecify.annotations.Nullable;

/**
 * Bounds on one column's values in one file. They need not be tight.
 *
 * @param lower in Iceberg's single-value binary form for the type that the file has; null if unknown
 */
public record ColumnBounds(int fieldId, long nullCount, byte @Nullable [] lower, byte @Nullable [] upper) {}

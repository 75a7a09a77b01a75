/** Materialized views, kept as pieces of partial aggregates and finished when they are read. */
package io.tidewater.derived.view;

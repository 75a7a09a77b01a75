/**
 * Turns a user's SELECT into scans that run where the rows are and one statement that the coordinator runs over their
 * results. Work is pushed down only in shapes that are known to be safe; every other shape is left to the coordinator.
 */
package io.tidewater.sql.plan;

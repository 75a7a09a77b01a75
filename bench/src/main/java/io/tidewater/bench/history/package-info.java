/** Loads years of meter readings, and times lookups and scans of them. */
package io.tidewater.bench.history;

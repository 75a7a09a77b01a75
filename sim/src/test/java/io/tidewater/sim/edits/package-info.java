/**
 * A model of the protocol for edits: statements that remove some rows of a table and add others, at once and durably. It runs no
 * production code. See journal/edits.md.
 */
package io.tidewater.sim.edits;

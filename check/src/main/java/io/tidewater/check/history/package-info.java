/** The record of a run: what was sent, what came back and which faults were in force. */
package io.tidewater.check.history;

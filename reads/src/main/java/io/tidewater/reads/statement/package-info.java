/** Recognizing the statements that a mirror can answer, and finishing them. */
package io.tidewater.reads.statement;

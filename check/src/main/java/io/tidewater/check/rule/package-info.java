/** The promises, as rules over a history. Nothing here talks to a cluster. */
package io.tidewater.check.rule;

/** The replicated logs and the hot tier, as the rest of a node sees them. */
package io.tidewater.spi.log;

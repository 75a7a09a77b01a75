/** The cold tier, as the rest of a node sees it. */
package io.tidewater.spi.lake;

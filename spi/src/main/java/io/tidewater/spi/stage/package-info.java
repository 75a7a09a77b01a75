/** Watermarks and the cuts that queries read at. */
package io.tidewater.spi.stage;

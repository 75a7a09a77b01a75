/** Contracts between the parts of a node. */
package io.tidewater.spi;

/** SQL as a node's interfaces see it. */
package io.tidewater.spi.sql;

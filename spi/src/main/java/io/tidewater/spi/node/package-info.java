/** What every part of a node is given: settings, metrics and a way to reach other nodes. */
package io.tidewater.spi.node;

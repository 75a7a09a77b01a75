/** What the controller decides, as the rest of a node sees it. */
package io.tidewater.spi.cluster;

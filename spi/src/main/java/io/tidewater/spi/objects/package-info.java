/** The object store, as the rest of a node sees it. */
package io.tidewater.spi.objects;

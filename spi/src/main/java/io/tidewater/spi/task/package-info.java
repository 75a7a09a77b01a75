/** How every part of a node runs its background work, and says when that fails. */
package io.tidewater.spi.task;

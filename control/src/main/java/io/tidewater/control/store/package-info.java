/** The cluster record in the object store, from which a cluster starts again after losing every disk. */
package io.tidewater.control.store;

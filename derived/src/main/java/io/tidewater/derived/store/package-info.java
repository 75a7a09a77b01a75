/** Saved pieces: the manifest that names them, their local copies, and their deletion. */
package io.tidewater.derived.store;

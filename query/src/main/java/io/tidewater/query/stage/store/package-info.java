/** Saved pieces: the manifest that names them, their local copies, and their deletion. */
package io.tidewater.query.stage.store;

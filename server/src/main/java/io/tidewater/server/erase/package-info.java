/** Removes every byte of erased rows and purged tables, and says when that is done. See docs/internals/erasure.md. */
package io.tidewater.server.erase;

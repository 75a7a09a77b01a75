/** What a table keeps in the object store, and the bytes of each object. Nothing here does I/O. */
package io.tidewater.lake.format;

/** What a mirror holds, and how its rows are made, laid out and kept. Nothing here does I/O. */
package io.tidewater.reads.rows;

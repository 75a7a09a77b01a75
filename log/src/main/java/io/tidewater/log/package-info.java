/** The write-ahead log, replication and the hot tier. */
package io.tidewater.log;

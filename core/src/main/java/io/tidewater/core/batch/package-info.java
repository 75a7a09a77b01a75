/** The one columnar layout that rows keep from client to log to scan, and that query results travel in. */
package io.tidewater.core.batch;

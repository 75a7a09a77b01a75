/** What SQL needs from materialized views and search indexes. Any thread may call, and calls block. */
package io.tidewater.sql.extension;

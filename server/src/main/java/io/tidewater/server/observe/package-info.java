/** What operators see: metrics, node reports and system tables. */
package io.tidewater.server.observe;

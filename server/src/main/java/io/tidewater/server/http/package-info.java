/** The HTTP interface. */
package io.tidewater.server.http;

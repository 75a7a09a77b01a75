/** HTTP connections, routing, arguments and errors. */
package io.tidewater.server.http;

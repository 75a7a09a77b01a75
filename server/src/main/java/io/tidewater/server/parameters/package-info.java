/** Typed parameters, as the HTTP and native ports take them. */
package io.tidewater.server.parameters;

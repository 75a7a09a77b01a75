/** The endpoints of the HTTP interface. */
package io.tidewater.server.api;

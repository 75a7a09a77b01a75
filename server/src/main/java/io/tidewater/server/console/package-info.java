/** The web console. It uses the public HTTP interface alone, and fetches nothing from outside. */
package io.tidewater.server.console;

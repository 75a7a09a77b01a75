/** The command line's client of the HTTP interface. */
package io.tidewater.cli.api;

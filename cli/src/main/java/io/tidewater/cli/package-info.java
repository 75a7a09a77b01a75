/** The tidewater command and the end-to-end tests. */
package io.tidewater.cli;

/** Results as text for a terminal. */
package io.tidewater.cli.output;

/** The statements of the {@code sql} command: splitting a script, running each, and the interactive shell. */
package io.tidewater.cli.shell;

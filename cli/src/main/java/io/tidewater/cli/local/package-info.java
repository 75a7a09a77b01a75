/** A cluster of real processes on one machine: its plan, its folder, and starting, stopping and killing them. */
package io.tidewater.cli.local;

/** What the controller's leader decides. It does no I/O and reads no clock: events and time go in, effects come out. */
package io.tidewater.control.leader;

/** Messages between a node and the controller's leader. */
package io.tidewater.control.protocol;

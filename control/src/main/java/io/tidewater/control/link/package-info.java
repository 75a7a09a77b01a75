/** Every node's side of the controller: registration, its copy of the state, and its reports. */
package io.tidewater.control.link;

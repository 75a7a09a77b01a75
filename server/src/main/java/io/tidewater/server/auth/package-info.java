/** Who may talk to a node. */
package io.tidewater.server.auth;

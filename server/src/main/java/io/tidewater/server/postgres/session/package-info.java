/** What a connection remembers between statements: settings, its writes, its transaction block and its portals. */
package io.tidewater.server.postgres.session;

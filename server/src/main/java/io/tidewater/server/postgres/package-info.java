/** The PostgreSQL wire protocol: connections, logging in, and the flow of simple and extended queries. */
package io.tidewater.server.postgres;

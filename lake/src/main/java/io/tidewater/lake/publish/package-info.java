/** The stage {@code published}: versions with position deletes, for outside readers of tables that have dead rows. */
package io.tidewater.lake.publish;

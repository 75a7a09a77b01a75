/**
 * Watermarks, waits and cuts: what each leader proves, and how any node collects it.
 *
 * <p>A <em>figure</em> is one stage's position in one partition. A leader <em>proves</em> it by checking, after reading
 * it, that it still holds its lease. A <em>mark</em> is one position in a client's token. It has <em>survived</em> if
 * no failover or restore has lost its row.
 */
package io.tidewater.cuts;

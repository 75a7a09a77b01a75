/**
 * The general path's first rounds, for short reads whose plan is cached. Waiting reads of one shape form a batch, and each leader
 * proves its part of the cut and reads its rows for all of them in one call. Only what that leaves is asked for again.
 */
package io.tidewater.scan.batch;

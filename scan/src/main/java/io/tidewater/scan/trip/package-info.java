/** Short reads in one trip: each leader proves its part of the cut and reads its rows in the same call. */
package io.tidewater.scan.trip;

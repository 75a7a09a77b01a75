/** The lake's deciding classes with single-threaded drivers, for any simulation that supplies a clock and a log. */
package io.tidewater.lake.sim;

/** Long jobs that one node spreads over many. */
package io.tidewater.spi.jobs;

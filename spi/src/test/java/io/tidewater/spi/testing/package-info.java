/** Handwritten fakes for the tests of every module. */
package io.tidewater.spi.testing;

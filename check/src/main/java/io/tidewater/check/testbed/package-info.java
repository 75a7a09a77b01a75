/** The processes under test, and waiting for them. */
package io.tidewater.check.testbed;

/** Handwritten fakes of what surrounds the lake. */
package io.tidewater.lake.testing;

/** Knows what every answer should be, from what was written and acknowledged. */
package io.tidewater.bench.check;

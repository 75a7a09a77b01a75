/** The fault checker, written against the public interface. */
package io.tidewater.check;

/** The Java client. */
package io.tidewater.client;

/** The cluster's interfaces, each used as its documentation says. A failure is a value, since most are expected. */
package io.tidewater.check.client;

/** What a client and a node say to each other on the native port. */
package io.tidewater.core.protocol;

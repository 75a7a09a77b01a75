/** The load generator. */
package io.tidewater.bench;

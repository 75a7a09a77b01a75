/** A stand-in S3 server with adjustable faults. */
package io.tidewater.standin;

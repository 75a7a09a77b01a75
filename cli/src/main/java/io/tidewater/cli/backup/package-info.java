/** Copies a cluster's durable state between its store and a folder. */
package io.tidewater.cli.backup;

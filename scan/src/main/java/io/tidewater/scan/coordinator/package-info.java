/** Plans a scan, gives its parts to the nodes, and does again what has failed. */
package io.tidewater.scan.coordinator;

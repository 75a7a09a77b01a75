/** Runs one node's part of any node's scan, over its hot rows and its files. */
package io.tidewater.scan.worker;

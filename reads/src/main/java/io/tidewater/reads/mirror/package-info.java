/** Keeping mirrors as fresh as their reads, and choosing which node has which. */
package io.tidewater.reads.mirror;

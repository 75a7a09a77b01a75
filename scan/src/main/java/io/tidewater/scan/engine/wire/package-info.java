/** What a node and its engine process say to each other. Both run the same build, so it can change freely. */
package io.tidewater.scan.engine.wire;

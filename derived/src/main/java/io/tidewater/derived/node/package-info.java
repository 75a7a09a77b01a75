/** What all stages on a node run on: its threads, its settings and its other parts. */
package io.tidewater.derived.node;

/** How a cut is read from the pieces on all nodes, and from raw rows where they fall short. */
package io.tidewater.derived.read;

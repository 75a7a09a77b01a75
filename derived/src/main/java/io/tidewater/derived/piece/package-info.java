/** What a piece is: its format, how one is written, and how rows are picked out of it. */
package io.tidewater.derived.piece;

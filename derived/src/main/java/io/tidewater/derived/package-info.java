/**
 * What views and search indexes share. Each is a <em>stage</em> that follows its table's rows. It is stored as
 * immutable <em>pieces</em>, each made from the rows in some ranges of positions, much like Lucene's segments.
 *
 * <p>A leader's {@link io.tidewater.derived.build.LiveBuilder} turns its replicated rows into pieces and appends them
 * to its {@link io.tidewater.derived.build.UnsavedChain}. Once their rows are durable, the {@link
 * io.tidewater.derived.build.PieceMaintenance} saves them to the store and has them entered in the stage's {@link
 * io.tidewater.derived.store.Manifest}. A {@link io.tidewater.derived.read.PieceReader} reads a cut from saved
 * pieces up to the manifest's boundary and from chains after it, and names the ranges that are left to compute from raw
 * rows. See {@code docs/internals/pieces.md}.
 */
package io.tidewater.derived;

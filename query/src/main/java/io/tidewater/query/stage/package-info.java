/**
 * What views and search indexes share: pieces that cover position ranges.
 *
 * <p>A leader's {@link io.tidewater.query.stage.build.Follower} turns its replicated rows into pieces and appends them
 * to its {@link io.tidewater.query.stage.build.Chain}. Once their rows are durable, the {@link
 * io.tidewater.query.stage.build.Keeper} saves them to the store and has them entered in the stage's {@link
 * io.tidewater.query.stage.store.Manifest}. A {@link io.tidewater.query.stage.read.PieceReader} reads a cut from saved
 * pieces up to the manifest's boundary and from chains after it, and names the ranges that are left to compute from raw
 * rows. See {@code docs/internals/pieces.md}.
 */
package io.tidewater.query.stage;

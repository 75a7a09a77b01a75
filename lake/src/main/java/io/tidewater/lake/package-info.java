/**
 * Sealing, the Iceberg catalog and table maintenance. The terms below are used in all of its packages, and
 * docs/internals/lake.md has the rules.
 *
 * <p>To <em>seal</em> is to write replicated rows from the log to a Parquet file. One node for each table, its
 * <em>committer</em>, adds those files to Iceberg. Each commit makes a <em>version</em>, which is described by a
 * <em>root</em> and becomes current when the table's <em>pointer</em> is swapped. A version's <em>boundary</em> is the
 * position in each partition up to which its files hold every row.
 *
 * <p>A <em>pin</em> keeps a version's files from being deleted while a query reads them. An uploaded file's
 * <em>basis</em> is the newest version that its writer knew. To <em>condemn</em> a basis is to refuse all later commits
 * of files with it, which makes it safe to delete them as orphans.
 */
package io.tidewater.lake;

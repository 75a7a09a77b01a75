/** Turning changes into table versions. {@code CommitPlan} decides, and {@code TableWriter} acts. */
package io.tidewater.lake.commit;

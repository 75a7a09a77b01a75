/** Each node's knowledge of table versions: hearing of them, pinning them, and finding their files. */
package io.tidewater.lake.catalog;

/** Access to the object store, and the local file cache. */
package io.tidewater.objects;

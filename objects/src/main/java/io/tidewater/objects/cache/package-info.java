/** Local copies of immutable objects, whole or in pieces, within a budget of disk. */
package io.tidewater.objects.cache;

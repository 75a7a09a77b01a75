/** When a request to the store is sent, repeated, doubled or given up. It knows nothing of S3. */
package io.tidewater.objects.policy;

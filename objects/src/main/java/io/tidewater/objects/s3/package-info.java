/** The object store on the AWS SDK. No other package sees the SDK. */
package io.tidewater.objects.s3;

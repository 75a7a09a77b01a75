/** The clients. They use the HTTP interface alone, record every call, and judge nothing. */
package io.tidewater.check.load;

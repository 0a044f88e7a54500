/** What the HTTP and SQS codecs have in common: the Java client, as one caller may use it. */
@NullMarked
package io.tidewater.gateway.cluster;

import org.jspecify.annotations.NullMarked;

/** The JSON protocol of Amazon SQS, as a codec over the Java client. */
@NullMarked
package io.tidewater.gateway.sqs;

import org.jspecify.annotations.NullMarked;

/** A load generator for HTTP and SQS that needs nothing but the JDK. */
@NullMarked
package io.tidewater.acceptance.load;

import org.jspecify.annotations.NullMarked;

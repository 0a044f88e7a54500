/** A dispatcher's side of rate and concurrency limits. Times are monotonic nanoseconds. */
@NullMarked
package io.tidewater.dispatch.limits;

import org.jspecify.annotations.NullMarked;

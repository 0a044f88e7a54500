/** Divides a queue's rate and concurrency limits among its dispatchers. */
@NullMarked
package io.tidewater.log.limits;

import org.jspecify.annotations.NullMarked;

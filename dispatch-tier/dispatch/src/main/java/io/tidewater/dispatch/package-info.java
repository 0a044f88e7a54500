/**
 * The dispatch tier: a bounded cache of jobs from the shards, and the decision of which job gets
 * which worker slot. {@link io.tidewater.dispatch.Dispatcher} is the way in. Times are monotonic
 * nanoseconds unless a name says otherwise.
 */
@NullMarked
package io.tidewater.dispatch;

import org.jspecify.annotations.NullMarked;

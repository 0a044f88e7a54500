/**
 * Decides which type gets each worker slot, from how long jobs have been out, how many complete and
 * how many fail. docs/internals/dispatch.md explains the rules. Nothing here knows of jobs, shards
 * or connections, and times are monotonic nanoseconds.
 */
@NullMarked
package io.tidewater.dispatch.policy;

import org.jspecify.annotations.NullMarked;

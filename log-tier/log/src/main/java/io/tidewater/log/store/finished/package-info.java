/** Keeps the records of finished jobs, apart from the jobs and within a budget of their own. */
@NullMarked
package io.tidewater.log.store.finished;

import org.jspecify.annotations.NullMarked;

/** Segments of the log that hold a backlog: keeping them, draining them and letting them go. */
@NullMarked
package io.tidewater.log.store.kept;

import org.jspecify.annotations.NullMarked;

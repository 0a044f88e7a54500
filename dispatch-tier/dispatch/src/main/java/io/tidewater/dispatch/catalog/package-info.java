/** Which queues, types and pools have a record here, when memory cannot hold them all. */
@NullMarked
package io.tidewater.dispatch.catalog;

import org.jspecify.annotations.NullMarked;

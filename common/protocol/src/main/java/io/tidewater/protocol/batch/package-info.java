/** A batch is its final job, which awaits its numbered parts. See docs/internals/batches.md. */
@NullMarked
package io.tidewater.protocol.batch;

import org.jspecify.annotations.NullMarked;

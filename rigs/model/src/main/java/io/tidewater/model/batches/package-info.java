/**
 * The manual's rules for batches and chains. Those span many IDs, so they judge what callers have
 * sent and been told as it happens, and not a script.
 */
@NullMarked
package io.tidewater.model.batches;

import org.jspecify.annotations.NullMarked;

/** The bound on a dispatcher's bytes, and what they are held for. */
@NullMarked
package io.tidewater.dispatch.memory;

import org.jspecify.annotations.NullMarked;

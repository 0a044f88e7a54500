/** The control group, and each node's cache of what it has decided. */
@NullMarked
package io.tidewater.control;

import org.jspecify.annotations.NullMarked;

/** The {@code tidewater} command. */
@NullMarked
package io.tidewater.cli;

import org.jspecify.annotations.NullMarked;

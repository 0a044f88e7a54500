/** Clients that record all they send and get back. */
@NullMarked
package io.tidewater.chaos.load;

import org.jspecify.annotations.NullMarked;

/** Which jobs are pulled ahead of their turn, and which are given back. */
@NullMarked
package io.tidewater.dispatch.buffer;

import org.jspecify.annotations.NullMarked;

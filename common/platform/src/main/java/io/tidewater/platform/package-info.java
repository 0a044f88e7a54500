/**
 * All that a node's state machines may know of the outside. The server and the simulator each
 * supply one.
 */
@NullMarked
package io.tidewater.platform;

import org.jspecify.annotations.NullMarked;

/** The threads that drive a node's state machines and their background work. */
@NullMarked
package io.tidewater.server.runtime;

import org.jspecify.annotations.NullMarked;

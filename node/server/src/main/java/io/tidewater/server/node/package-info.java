/** One node's state machines, wired together. The server and the simulator both run this. */
@NullMarked
package io.tidewater.server.node;

import org.jspecify.annotations.NullMarked;

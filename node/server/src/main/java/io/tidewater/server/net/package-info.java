/** A node's native port: its clients, its peers, and the bounds on what they can make it hold. */
@NullMarked
package io.tidewater.server.net;

import org.jspecify.annotations.NullMarked;

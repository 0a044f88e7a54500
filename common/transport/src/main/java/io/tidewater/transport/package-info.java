/** Checksummed frames over TCP or TLS, between clients and nodes and between nodes. */
@NullMarked
package io.tidewater.transport;

import org.jspecify.annotations.NullMarked;

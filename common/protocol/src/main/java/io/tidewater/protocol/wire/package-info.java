/** The binary encoding of records, on the network and on disk. */
@NullMarked
package io.tidewater.protocol.wire;

import org.jspecify.annotations.NullMarked;

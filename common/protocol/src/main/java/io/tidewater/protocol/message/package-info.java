/** The messages of the native protocol, one family for each conversation. */
@NullMarked
package io.tidewater.protocol.message;

import org.jspecify.annotations.NullMarked;

/** What the dispatchers of one queue tell each other. */
@NullMarked
package io.tidewater.dispatch.peers;

import org.jspecify.annotations.NullMarked;

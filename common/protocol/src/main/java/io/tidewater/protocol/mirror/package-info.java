/** What a standby cluster and its primary say about each other. */
@NullMarked
package io.tidewater.protocol.mirror;

import org.jspecify.annotations.NullMarked;

/** Judges a history. Nothing here touches a cluster. */
@NullMarked
package io.tidewater.chaos.check;

import org.jspecify.annotations.NullMarked;

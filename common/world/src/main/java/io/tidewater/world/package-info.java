/** A seeded, in-memory platform. One thread runs every node, and a seed replays exactly. */
@NullMarked
package io.tidewater.world;

import org.jspecify.annotations.NullMarked;

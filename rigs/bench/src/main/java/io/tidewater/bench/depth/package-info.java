/** What a deep backlog costs, against a shallow one. */
@NullMarked
package io.tidewater.bench.depth;

import org.jspecify.annotations.NullMarked;

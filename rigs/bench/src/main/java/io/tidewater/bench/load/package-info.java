/** The generator: producers, workers and downstreams, played out in real time. */
@NullMarked
package io.tidewater.bench.load;

import org.jspecify.annotations.NullMarked;

/** What the clients saw during a run, as compact tables that can be merged. */
@NullMarked
package io.tidewater.bench.log;

import org.jspecify.annotations.NullMarked;

/** Checks every job off against the plan and measures the pass conditions. No I/O. */
@NullMarked
package io.tidewater.bench.check;

import org.jspecify.annotations.NullMarked;

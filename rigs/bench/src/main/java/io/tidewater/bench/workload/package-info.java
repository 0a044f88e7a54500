/** Workload files: their model, their parser and their scaling. */
@NullMarked
package io.tidewater.bench.workload;

import org.jspecify.annotations.NullMarked;

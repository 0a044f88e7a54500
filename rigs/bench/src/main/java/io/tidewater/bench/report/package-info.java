/** A run's results as text, JSON and a web page. */
@NullMarked
package io.tidewater.bench.report;

import org.jspecify.annotations.NullMarked;

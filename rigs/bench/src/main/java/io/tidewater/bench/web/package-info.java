/** Producers that act as a web tier does: one job a request, over HTTP or SQS. */
@NullMarked
package io.tidewater.bench.web;

import org.jspecify.annotations.NullMarked;

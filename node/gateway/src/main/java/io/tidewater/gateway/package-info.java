/** The HTTP port of a node: the JSON API, the SQS endpoint, metrics and the dashboard. */
@NullMarked
package io.tidewater.gateway;

import org.jspecify.annotations.NullMarked;

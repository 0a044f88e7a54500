/** The JSON API under {@code /v1}. */
@NullMarked
package io.tidewater.gateway.api;

import org.jspecify.annotations.NullMarked;

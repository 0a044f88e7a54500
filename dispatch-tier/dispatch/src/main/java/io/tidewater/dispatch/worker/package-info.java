/** The conversations with workers. */
@NullMarked
package io.tidewater.dispatch.worker;

import org.jspecify.annotations.NullMarked;

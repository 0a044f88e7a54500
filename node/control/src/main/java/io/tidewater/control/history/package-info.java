/** How readings become a history, and how both stay within their bounds. */
@NullMarked
package io.tidewater.control.history;

import org.jspecify.annotations.NullMarked;

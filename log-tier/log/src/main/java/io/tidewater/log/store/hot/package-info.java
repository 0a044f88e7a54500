/** The jobs that memory describes, and whose bytes are still in the write-ahead log. */
@NullMarked
package io.tidewater.log.store.hot;

import org.jspecify.annotations.NullMarked;

/** Finding a cold job by its queue and ID. */
@NullMarked
package io.tidewater.log.store.ids;

import org.jspecify.annotations.NullMarked;

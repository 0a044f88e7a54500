/** A shard's rows in the node's index, and the tables that say where each cold job lies. */
@NullMarked
package io.tidewater.log.store.index;

import org.jspecify.annotations.NullMarked;

package io.tidewater.log.store.entry;

import io.tidewater.protocol.TypeName;

/** Releases up to 0.4.0 noted bulk removals so, for a resumed restore. It is read, and ignored. */
public record Purge(TypeName name, long firstMillis, long lastMillis, long atMillis) {}

package io.tidewater.log.store.entry;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What 18101d19 noted for a later salvage. It is still read, and never used. */
public record Survival(
    int shard,
    long epoch,
    @Nullable Long term,
    long sequencesBelow,
    List<Long> except,
    long lastHash,
    long keptBelow) {}

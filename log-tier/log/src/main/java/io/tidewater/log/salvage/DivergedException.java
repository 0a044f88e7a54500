package io.tidewater.log.salvage;

import io.tidewater.consensus.Standing;
import io.tidewater.platform.DamagedIndexException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Ends a node's life, so that it can set its replicas aside after an accepted loss. */
public final class DivergedException extends UncheckedIOException {
  private final transient List<Standing> standings;

  DivergedException(Set<Integer> shards, List<Standing> standings) {
    super(
        new DamagedIndexException(
            "shards " + shards + " have gone on without this node's jobs", shards));
    this.standings = standings;
  }

  /** What a life that ended in this failure hands to the next. */
  public static List<Standing> standingsIn(@Nullable Throwable failure) {
    return switch (failure) {
      case null -> List.of();
      case DivergedException diverged -> diverged.standings;
      default -> standingsIn(failure.getCause());
    };
  }
}

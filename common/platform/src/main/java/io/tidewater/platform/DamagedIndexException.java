package io.tidewater.platform;

import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The index cannot be built on. The node must {@linkplain SetAside set its replicas aside}. */
public sealed class DamagedIndexException extends IOException {
  /** Only one blob is hit, so a reader that can mend it or do without it need not pass this on. */
  public static final class InBlob extends DamagedIndexException {
    public InBlob(String message) {
      super(message);
    }
  }

  private final Set<Integer> diverged;

  public DamagedIndexException(String message) {
    this(message, Set.of());
  }

  public DamagedIndexException(String message, Set<Integer> diverged) {
    super(message);
    this.diverged = diverged;
  }

  /** The one that caused a failure, or null. */
  public static @Nullable DamagedIndexException behind(@Nullable Throwable failure) {
    return switch (failure) {
      case null -> null;
      case DamagedIndexException damage -> damage;
      default -> behind(failure.getCause());
    };
  }

  /** Shards that went on without this node after an accepted loss, so that its log is void too. */
  public Set<Integer> diverged() {
    return diverged;
  }
}

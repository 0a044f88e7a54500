package io.tidewater.relay;

import org.jspecify.annotations.Nullable;

/** Which version of the map one dispatcher has, and which it needs in order to be fed. */
final class DispatcherMap {
  private static final long UNKNOWN = -1;

  private long needed;
  private long version = UNKNOWN;

  DispatcherMap(long needed) {
    this.needed = needed;
  }

  void opened(long named) {
    version = named;
  }

  void changed(@Nullable Long named) {
    version = named == null ? version : named;
  }

  /** The dispatcher may restart between rounds, with an older map. */
  void forget() {
    version = UNKNOWN;
  }

  void require(long later) {
    needed = Math.max(needed, later);
  }

  boolean isTooOld() {
    return version != UNKNOWN && version < needed;
  }

  long version() {
    return version;
  }
}

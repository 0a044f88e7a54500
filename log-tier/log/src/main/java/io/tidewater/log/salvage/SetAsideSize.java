package io.tidewater.log.salvage;

import io.tidewater.platform.Background;
import io.tidewater.platform.Platform;
import io.tidewater.platform.SetAside;
import java.io.IOException;

/** What a node's set-aside files take. They only shrink while it runs, so an old figure is safe. */
final class SetAsideSize {
  /** There may be tens of thousands, so measuring gets a tenth of a thread at most. */
  private static final int REST_PER_MEASURE = 10;

  private final Platform platform;
  private long bytes;
  private boolean outdated;
  private long measureAtMillis = Long.MIN_VALUE;

  /** Blocks. */
  SetAsideSize(Platform platform) throws IOException {
    this.platform = platform;
    bytes = measure();
  }

  long bytes() {
    return bytes;
  }

  void tick(boolean mayHaveShrunk) {
    outdated |= mayHaveShrunk;
    long startMillis = platform.clock().monotonicMillis();
    if (outdated && startMillis >= measureAtMillis) {
      outdated = false;
      measureAtMillis = Long.MAX_VALUE;
      platform
          .background()
          .run(
              Background.Pool.MAINTENANCE,
              this::measure,
              measured -> {
                long now = platform.clock().monotonicMillis();
                bytes = measured;
                measureAtMillis = now + REST_PER_MEASURE * (now - startMillis);
              });
    }
  }

  private long measure() throws IOException {
    return platform.disk().usedBytes(SetAside.ALL);
  }
}

package io.tidewater.protocol;

import java.util.Comparator;

/** The last start of one of a queue's slow rates, as it goes from one cluster to another. */
public record LastStart(String queue, SlowStart start) {
  /** How many go in one message. */
  public static final int BATCH_MAX = 4_096;

  public static final Comparator<LastStart> BY_RATE =
      Comparator.comparing(LastStart::queue).thenComparingLong(last -> last.start().limit());
}

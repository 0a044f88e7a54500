package io.tidewater.dispatch.state;

import java.util.Arrays;
import java.util.BitSet;

/**
 * When a lane's oldest job in each shard fell due, by the index of the session. Types times shards
 * can run to millions, so each time is one byte, rounded down by under 1% of their spread.
 */
final class Heads {
  static final long NONE = Long.MAX_VALUE;

  private static final int STEPS_MAX = 255;
  private static final byte[] EMPTY = {};

  /** 0 for none, 1 for the oldest, and so on in steps of {@code 1 << shift} milliseconds. */
  private byte[] steps = EMPTY;

  private int shift;
  private long oldestMillis = NONE;

  long oldestMillis() {
    return oldestMillis;
  }

  long millisAt(int session) {
    int step = stepAt(session);
    return step == 0 ? NONE : oldestMillis + ((step - 1L) << shift);
  }

  /** One without a time comes first, since only a pull will tell it. -1 if there are none. */
  int oldestOf(BitSet sessions) {
    int oldest = sessions.nextSetBit(0);
    for (int i = oldest; i >= 0; i = sessions.nextSetBit(i + 1)) {
      oldest = stepAt(i) < stepAt(oldest) ? i : oldest;
    }
    return oldest;
  }

  void forget(BitSet sessions) {
    if (oldestMillis != NONE) {
      sessions.stream().filter(i -> i < steps.length).forEach(i -> steps[i] = 0);
      rescaleFor(NONE);
    }
  }

  /** {@link #NONE} forgets it. */
  void set(int session, long millis) {
    boolean wasOldest = stepAt(session) == 1;
    if (session < steps.length) {
      steps[session] = 0;
    }
    if (wasOldest || (millis != NONE && (millis < oldestMillis || stepOf(millis) > STEPS_MAX))) {
      rescaleFor(millis);
    }
    if (millis != NONE) {
      steps = session < steps.length ? steps : Arrays.copyOf(steps, (session | 7) + 1);
      steps[session] = (byte) stepOf(millis);
    }
  }

  private int stepAt(int session) {
    return session < steps.length ? Byte.toUnsignedInt(steps[session]) : 0;
  }

  private long stepOf(long millis) {
    return 1 + ((millis - oldestMillis) >> shift);
  }

  /** Takes the finest steps that span the present times and the coming one. */
  private void rescaleFor(long comingMillis) {
    long min = comingMillis;
    long max = comingMillis == NONE ? Long.MIN_VALUE : comingMillis;
    for (int i = 0; i < steps.length; i++) {
      if (steps[i] != 0) {
        min = Math.min(min, millisAt(i));
        max = Math.max(max, millisAt(i));
      }
    }
    int next = 0;
    while (min != NONE && (max >> next) - (min >> next) >= STEPS_MAX) {
      next++;
    }
    for (int i = 0; i < steps.length; i++) {
      if (steps[i] != 0) {
        steps[i] = (byte) (1 + (millisAt(i) >> next) - (min >> next));
      }
    }
    shift = next;
    oldestMillis = (min >> next) << next;
  }
}

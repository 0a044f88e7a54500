package io.tidewater.dispatch.policy;

/** The parts of a pool that the policy goes by, in slots. */
record Shares(Slots slots) {
  /** What no tier can be crowded out of. All the floors together take little from the others. */
  private static final int FLOOR_SHARE = 32;

  /** The least that is kept free. It absorbs the chance swings of healthy types. */
  private static final int RESERVE_SHARE = 16;

  /** What the slow types together can count on. It keeps their downstream busy. */
  private static final int ASSURED_SHARE = 8;

  int floor() {
    return slots.size() / FLOOR_SHARE;
  }

  int reserve() {
    return reserveOf(slots.size());
  }

  static int reserveOf(int whole) {
    return Math.round((float) whole / RESERVE_SHARE);
  }

  int assured() {
    return assuredOf(slots.size());
  }

  /** The most that is kept free while slots are coming back. */
  int half() {
    return slots.size() / 2;
  }

  int busy() {
    return Math.max(0, slots.size() - slots.free());
  }

  static int assuredOf(int whole) {
    return whole / ASSURED_SHARE;
  }
}

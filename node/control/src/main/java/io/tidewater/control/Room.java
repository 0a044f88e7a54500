package io.tidewater.control;

import java.util.stream.DoubleStream;

/**
 * How much more a node could do, by what it has measured.
 *
 * @param load from 0 to about 1: how much of the time its busiest loop runs or waits for a core. A
 *     lag, or a slow link, counts as the load that would delay messages as much
 * @param work that of its replicas and its {@link Role}s
 * @param loadPerWork to expect. It is the worse of the mean and the latest, so that a rise that
 *     meets all nodes at once shows none of them to have room
 * @param isSettled its load is no jolt of taking up a role, nor part of an overload of all
 * @param mayGive it is settled, has not just relieved another node, and no other has just returned
 * @param isResting it has lately been short, and had to give up a role
 */
record Room(
    double load,
    double work,
    double loadPerWork,
    boolean isSettled,
    boolean mayGive,
    boolean isResting) {
  static final Room UNMEASURED = new Room(0, 0, 0, false, false, false);

  /** On machines of two and of four cores, enqueues slow steeply from here on. */
  static final double SHORT = 0.8;

  /** Loads that differ by less are alike, as they vary so much from one second to the next. */
  static final double MARGIN = 0.1;

  /** A move costs healthy jobs a second or two, so this is well away from a reason for the next. */
  static final double AMPLE = 0.65;

  /** 0 for none. */
  static double median(DoubleStream figures) {
    double[] sorted = figures.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
  }

  boolean isShort() {
    return load >= SHORT;
  }

  /** Whether it is worth copying a replica to it, which is work in itself. */
  boolean hasSome() {
    return !isShort() && !isResting;
  }

  double loadWith(double moreWork) {
    return loadPerWork * (work + moreWork);
  }
}

package io.tidewater.control;

/** The control group's verdict on a node, from best to worst. */
enum Health {
  WELL,

  /** It keeps what it has, and is handed no role. */
  UNREADY,

  /** It is silent, or has returned and has yet to be ready for a while. */
  AWAY,

  /** Others lead and dispatch for it. */
  SLOW,

  /** It cannot keep its replicas current, so it also gets no new ones, and is not ready. */
  SICK,

  /** It has been sick for as long as a silent node is awaited, so its replicas are replaced. */
  FAILED;

  boolean isAtLeast(Health other) {
    return compareTo(other) >= 0;
  }
}

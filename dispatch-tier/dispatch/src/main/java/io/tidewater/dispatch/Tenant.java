package io.tidewater.dispatch;

/** A session, type or taker: it has its record only until another needs the room. */
abstract class Tenant {
  final long admittedAt;

  /** It is given no more jobs, so that it can go once its leases have ended. */
  boolean leaving;

  Tenant(long now) {
    admittedAt = now;
  }
}

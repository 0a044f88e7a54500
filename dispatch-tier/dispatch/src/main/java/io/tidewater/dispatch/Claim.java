package io.tidewater.dispatch;

import io.tidewater.dispatch.policy.Demand;
import io.tidewater.dispatch.policy.Flow;

/** One type's use of one pool's slots. */
final class Claim implements Demand {
  static final int BYTES = 280;

  final JobType type;
  final Pool pool;
  final Flow<Claim> flow;
  private int running;

  Claim(JobType type, Pool pool) {
    this.type = type;
    this.pool = pool;
    flow = pool.controller.open(this);
  }

  void leaseStarted() {
    running++;
    pool.leaseStarted();
  }

  void leaseStopped(long now) {
    running--;
    pool.leaseStopped(now);
  }

  boolean isRunning() {
    return running > 0;
  }

  void close() {
    pool.controller.close(flow);
  }

  @Override
  public boolean canStart(long now) {
    return type.canStart(now);
  }

  @Override
  public long waitedFor(long now) {
    return type.waitedFor(now);
  }

  @Override
  public int jobs() {
    return type.buffered;
  }

  @Override
  public void strikesChanged(int strikes) {
    type.tellPeers(strikes);
  }

  @Override
  public double weight() {
    return type.policy.weight();
  }
}

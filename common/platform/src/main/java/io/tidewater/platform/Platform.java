package io.tidewater.platform;

import io.tidewater.protocol.Clock;
import java.util.random.RandomGenerator;

/**
 * One life of one node. The dispatcher may use the clock and the network from a thread of its own.
 */
public record Platform(
    int self,
    Clock clock,
    RandomGenerator random,
    Network network,
    Background background,
    Disk disk,
    Index index) {
  public Platform withNetwork(Network other) {
    return new Platform(self, clock, random, other, background, disk, index);
  }

  public Platform withClock(Clock other) {
    return new Platform(self, other, random, network, background, disk, index);
  }
}

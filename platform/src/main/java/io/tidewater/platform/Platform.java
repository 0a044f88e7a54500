package io.tidewater.platform;

import io.tidewater.protocol.Clock;
import java.util.random.RandomGenerator;

/** One life of one node. Everything here is used from the node's one state-machine thread. */
public record Platform(
    int self,
    Clock clock,
    RandomGenerator random,
    Network network,
    Background background,
    Disk disk,
    Index index) {}

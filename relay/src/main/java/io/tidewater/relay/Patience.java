package io.tidewater.relay;

import io.tidewater.platform.Platform;
import io.tidewater.platform.RunningTime;
import io.tidewater.protocol.message.RelayMessage;
import org.agrona.collections.Long2LongHashMap;

/**
 * Decides when a node's relays write a silent dispatcher off. That reruns the jobs which it has
 * just leased, so one that may only be slow gets longer, the more signs of life its node gives.
 */
final class Patience {
  /** Long enough for a connection that merely broke to be made again. */
  private static final long BROKEN_MILLIS = 250;

  /** As long as still lets delivery resume within 1.5 s of a pause or a partition. */
  private static final long NODE_SILENCE_MILLIS = 1_100;

  /** For a dispatcher whose node answers in other matters. */
  private static final long SLOW_MILLIS = 5_000;

  /** A dispatcher that takes a queue over must greet all its shards at once. */
  private static final long OPENING_MILLIS_A_SHARD = 5;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private final Platform platform;
  private final RunningTime time;
  private final Long2LongHashMap spokeAtMillis = new Long2LongHashMap(NEVER);
  private final Long2LongHashMap answeredAtMillis = new Long2LongHashMap(NEVER);

  private int shards;

  Patience(Platform platform) {
    this.platform = platform;
    time = new RunningTime(platform.clock(), platform.network()::lagMillis);
  }

  void shardsAre(int count) {
    shards = count;
  }

  void tick() {
    time.tick();
  }

  /** It leaves out the time in which this node was itself held up. */
  long nowMillis() {
    return time.millis();
  }

  /** {@code answers}: the message shows that the node also hears this one. */
  void heardFrom(int node, boolean answers) {
    spokeAtMillis.put(node, nowMillis());
    if (answers) {
      answeredAtMillis.put(node, nowMillis());
    }
  }

  /** For a session that has been silent for this long. */
  boolean hasRunOut(int node, long silentMillis, boolean mayHoldJobs, boolean opening) {
    long nodeSilentMillis = nowMillis() - spokeAtMillis.get(node);
    if (platform.network().isBroken(node)
        && Math.min(silentMillis, nodeSilentMillis) >= BROKEN_MILLIS) {
      return true;
    }
    // If all gave up on one that they had swamped, they would swamp every node in turn.
    if (silentMillis
        < Math.max(RelayMessage.SILENCE_MILLIS, opening ? shards * OPENING_MILLIS_A_SHARD : 0)) {
      return false;
    }
    if (!mayHoldJobs || silentMillis >= SLOW_MILLIS) {
      return true;
    }
    long deafMillis = Math.min(silentMillis, nowMillis() - answeredAtMillis.get(node));
    return node != platform.self() && Math.max(nodeSilentMillis, deafMillis) >= NODE_SILENCE_MILLIS;
  }
}

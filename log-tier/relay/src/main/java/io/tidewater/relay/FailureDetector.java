package io.tidewater.relay;

import io.tidewater.platform.Platform;
import io.tidewater.platform.RunningTime;
import io.tidewater.protocol.message.RelayMessage;
import org.agrona.collections.Long2LongHashMap;

/**
 * Decides when a node's relays write a silent dispatcher off. That reruns the jobs which it has
 * just leased, so one that may only be slow gets longer, the more signs of life its node gives.
 */
final class FailureDetector {
  /** Long enough for a connection that merely broke to be made again. */
  private static final long BROKEN_MILLIS = 250;

  /** So much of that must be time in which this node ran, and so could have dialled. */
  private static final long REDIAL_MILLIS = 50;

  /** As long as still lets delivery resume within 1.5 s of a pause or a partition. */
  private static final long NODE_SILENCE_MILLIS = 1_100;

  /** For a dispatcher whose node answers in other matters. */
  private static final long SLOW_MILLIS = 5_000;

  /** A dispatcher that takes a queue over must greet all its shards at once. */
  private static final long OPENING_MILLIS_A_SHARD = 5;

  /** For one that has itself lost touch, which took it 600 ms, and then does not answer. */
  private static final long DEAF_MILLIS = 850;

  /** One that has only stood still loses touch too, and all its sessions say so within this. */
  private static final long WAKING_MILLIS = 100;

  /** A node that speaks more often than this is running. */
  private static final long SPEAKING_MILLIS = 300;

  /** The longest that a failed leader is silent before its successor turns to its dispatcher. */
  private static final long ELECTION_MILLIS = 1_500;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private final Platform platform;
  private final RunningTime time;
  private final Long2LongHashMap spokeAtMillis = new Long2LongHashMap(NEVER);
  private final Long2LongHashMap spokeAtRealMillis = new Long2LongHashMap(NEVER);
  private final Long2LongHashMap lostTouchAtMillis = new Long2LongHashMap(NEVER);
  private final Long2LongHashMap answeredAtMillis = new Long2LongHashMap(NEVER);

  private final LossyLinks lossyLinks = new LossyLinks();

  private int shards;

  FailureDetector(Platform platform) {
    this.platform = platform;
    time = new RunningTime(platform.clock());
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
    spokeAtRealMillis.put(node, platform.clock().monotonicMillis());
    if (answers) {
      answeredAtMillis.put(node, nowMillis());
    }
  }

  void heardFrom(int node, RelayMessage.ToRelay message) {
    boolean lostTouch = message instanceof RelayMessage.Reopen;
    heardFrom(node, !lostTouch && !(message instanceof RelayMessage.Inquiry));
    if (lostTouch) {
      lostTouchAtMillis.put(node, nowMillis());
    }
    RelayMessage.Renewal renewal =
        switch (message) {
          case RelayMessage.Demand demand -> demand.renewal();
          case RelayMessage.Opened opened -> opened.renewal();
          case RelayMessage.DispatcherHeartbeat(var beats) when !beats.isEmpty() ->
              beats.getFirst().renewal();
          default -> null;
        };
    if (message instanceof RelayMessage.Opened) {
      lossyLinks.opened(node);
    }
    if (renewal != null && node != platform.self()) {
      lossyLinks.heard(node, renewal.sentAtMillis(), nowMillis());
    }
  }

  boolean hasLossyLink(int node) {
    return lossyLinks.isLossy(node, nowMillis());
  }

  /**
   * Whether a silent session's connection has stayed broken. That is judged by real time: a
   * failover strains the survivors just when they must act, and their strain breaks no connection.
   */
  boolean isCutOff(int node, long silentMillis, long silentRealMillis) {
    long nodeSilentRealMillis = platform.clock().monotonicMillis() - spokeAtRealMillis.get(node);
    return silentMillis >= REDIAL_MILLIS
        && Math.min(silentRealMillis, nodeSilentRealMillis) >= BROKEN_MILLIS
        && platform.network().isBroken(node);
  }

  /** For a session that has been silent for this long. {@code led}: its node led the shard last. */
  boolean hasRunOut(
      int node, long silentMillis, boolean mayHoldJobs, boolean opening, boolean led) {
    long nodeSilentMillis = nowMillis() - spokeAtMillis.get(node);
    // If all gave up on one that they had swamped, they would swamp every node in turn.
    if (silentMillis
        < Math.max(RelayMessage.SILENCE_MILLIS, opening ? shards * OPENING_MILLIS_A_SHARD : 0)) {
      return false;
    }
    if (!mayHoldJobs || silentMillis >= SLOW_MILLIS) {
      return true;
    }
    return node != platform.self()
        && (isGone(led, nodeSilentMillis, silentMillis)
            || isDeaf(node, nodeSilentMillis, silentMillis));
  }

  /**
   * Only the last leader owed this node a word before it was asked. Another node may have had
   * nothing to say.
   */
  private static boolean isGone(boolean led, long nodeSilentMillis, long silentMillis) {
    boolean wasInTouch = led && nodeSilentMillis <= silentMillis + ELECTION_MILLIS;
    return (wasInTouch ? nodeSilentMillis : Math.min(nodeSilentMillis, silentMillis))
        >= NODE_SILENCE_MILLIS;
  }

  private boolean isDeaf(int node, long nodeSilentMillis, long silentMillis) {
    long unansweredMillis = nowMillis() - answeredAtMillis.get(node);
    if (nodeSilentMillis < SPEAKING_MILLIS && unansweredMillis >= NODE_SILENCE_MILLIS) {
      return true;
    }
    boolean lostTouch =
        lostTouchAtMillis.get(node) >= answeredAtMillis.get(node)
            && nowMillis() - lostTouchAtMillis.get(node) >= WAKING_MILLIS
            && nodeSilentMillis <= silentMillis + ELECTION_MILLIS;
    // A node that stands still again says nothing. One that has spoken since it was asked is deaf.
    if (lostTouch
        && spokeAtMillis.get(node) - lostTouchAtMillis.get(node) >= WAKING_MILLIS
        && nodeSilentMillis + WAKING_MILLIS <= silentMillis) {
      return true;
    }
    return Math.min(silentMillis, unansweredMillis)
        >= (lostTouch ? DEAF_MILLIS : NODE_SILENCE_MILLIS);
  }
}

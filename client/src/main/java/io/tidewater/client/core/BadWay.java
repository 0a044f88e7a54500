package io.tidewater.client.core;

import io.tidewater.protocol.Penalty;
import org.jspecify.annotations.Nullable;

/**
 * Finds that the way to a node is bad though the node is heard over it, and seeks another. A way
 * that is wholly cut is left to {@link Suspicion}.
 *
 * <p>A way that loses packets stalls now and then, while other nodes hear the node. A busy node
 * does not pass for that, as it has no prompt answers in between. A way that drops large packets
 * silences one connection until that is given up, while another goes on.
 */
final class BadWay {
  /** A node beats within a second of each part of a message that it reads. */
  private static final long STUCK_MILLIS = 1_600;

  private static final int STALLS_MAX = 3;
  private static final long STALLS_FORGOTTEN_MILLIS = 10_000;
  private static final long TRIAL_MILLIS = 1_000;
  private static final int TRIALS_MAX = 3;
  private static final Penalty AVOID_MILLIS = new Penalty(30_000, 960_000);

  private final Peer peer;
  private final Cluster cluster;
  private final Scheduler.Alarm nextTrial;

  /** If this is heard again, the connection beside it did not break for a fault of the node. */
  private @Nullable Channel survivor;

  private int stalls;
  private long stalledAtMillis;
  private boolean wasPromptSince;
  private long avoidMillis;
  private long avoidUntilMillis = Long.MIN_VALUE / 2;
  private int trialsLeft;
  private int helperTurn;

  BadWay(Peer peer, Cluster cluster) {
    this.peer = peer;
    this.cluster = cluster;
    nextTrial = cluster.scheduler.alarm(this::tryAnother);
  }

  /** Whether another way is being tried, which no word over the present one calls off. */
  boolean isBeingLeft() {
    return nextTrial.isSet();
  }

  /** Whether the direct way was bad too lately to be tried again without need. */
  boolean avoidsDirect() {
    return cluster.scheduler.now() < avoidUntilMillis;
  }

  void answeredPromptly() {
    wasPromptSince = true;
  }

  /** The node has spoken again, after a silence in which another node heard it. */
  void stalled() {
    long now = cluster.scheduler.now();
    stalls = now - stalledAtMillis > STALLS_FORGOTTEN_MILLIS ? 0 : stalls;
    stalls += wasPromptSince ? 1 : 0;
    stalledAtMillis = now;
    wasPromptSince = false;
    if (stalls == STALLS_MAX) {
      leave();
    }
  }

  void broke(Channel channel, Channel other) {
    survivor = channel.unheardMillis() >= STUCK_MILLIS && other.isOpen() ? other : null;
  }

  void heard(Channel channel) {
    if (channel.equals(survivor)) {
      leave();
    }
  }

  /** Another way is in use, or none is wanted. */
  void stopSeeking() {
    stalls = 0;
    survivor = null;
    nextTrial.cancel();
  }

  /** Only use shows whether a way still loses packets, so each relapse doubles the wait. */
  private void leave() {
    stalls = 0;
    survivor = null;
    if (peer.id == 0 || isBeingLeft()) {
      return;
    }
    long now = cluster.scheduler.now();
    boolean isRelapse = now - avoidUntilMillis < AVOID_MILLIS.cap();
    if (!avoidsDirect()) {
      avoidMillis = AVOID_MILLIS.after(isRelapse ? avoidMillis : 0);
      avoidUntilMillis = now + avoidMillis;
    }
    trialsLeft = TRIALS_MAX;
    tryAnother();
  }

  /** A helper may share the bad way, as a gateway's own node does. */
  private void tryAnother() {
    Peer helper = trialsLeft-- > 0 ? cluster.helpers.pick(peer, helperTurn++) : null;
    if (helper != null) {
      peer.tryThrough(helper);
      nextTrial.ringWithin(TRIAL_MILLIS);
    }
  }
}

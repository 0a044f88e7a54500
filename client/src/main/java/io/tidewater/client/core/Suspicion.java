package io.tidewater.client.core;

import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.Routing;
import org.jspecify.annotations.Nullable;

/**
 * What a client does about a node that it does not hear: it asks another node, as a witness. One
 * that does not answer its peers either has failed. One that does is busy, or is cut off from this
 * client alone, which a connection through the witness will tell.
 *
 * <p>One question is open at a time, and they grow rarer, so a busy cluster is given little to do.
 */
final class Suspicion {
  /** A witness answers well within this, even about a dead node. */
  private static final long PAUSE_MILLIS_MIN = 300;

  private static final long PAUSE_MILLIS_MAX = 1_200;

  /** By now the shards have given up on its dispatcher, whatever else of the node still runs. */
  private static final long SILENCE_MILLIS_MAX = 5_000;

  /** A busy node answers sooner as a rule, and a second connection would only add to its work. */
  private static final long PROXY_AFTER_MILLIS = 1_600;

  /** A node that is behind beats within a second of each message that it reads. */
  private static final long BEAT_TRUSTED_MILLIS = 2_000;

  /** For so long after a node has turned out to be only busy, its witnesses may well be too. */
  private static final long OVERLOAD_MILLIS = 10_000;

  private final Peer suspect;
  private final Cluster cluster;
  private final Scheduler.Alarm nextRound;
  private @Nullable Check check;
  private long sinceMillis = Scheduler.NEVER;
  private boolean vouchedFor;
  private long pauseMillis;
  private long wayOpenUntilMillis = Long.MIN_VALUE;
  private long busyUntilMillis = Long.MIN_VALUE;
  private int witnessTurn;

  Suspicion(Peer suspect, Cluster cluster) {
    this.suspect = suspect;
    this.cluster = cluster;
    nextRound = cluster.scheduler.alarm(this::ask);
  }

  boolean isRaised() {
    return sinceMillis != Scheduler.NEVER;
  }

  /** Whether a witness has heard the node, while not even a beat of it came here. */
  boolean blamesTheWay() {
    return vouchedFor && wayOpenUntilMillis == Long.MIN_VALUE;
  }

  void raiseNow() {
    if (begin()) {
      ask();
    }
  }

  /** For a connection that has broken, which is most often made again at once. */
  void raiseSoon() {
    if (begin()) {
      nextRound.ringWithin(PAUSE_MILLIS_MIN);
    }
  }

  void drop() {
    if (isRaised() && suspect.health() == Peer.Health.UP) {
      busyUntilMillis = cluster.scheduler.now() + OVERLOAD_MILLIS;
    }
    sinceMillis = Scheduler.NEVER;
    vouchedFor = false;
    wayOpenUntilMillis = Long.MIN_VALUE;
    nextRound.cancel();
    forgetCheck();
  }

  /** An open connection has broken, so a new one has yet to have its chance. */
  void forgetVouching() {
    vouchedFor = false;
  }

  /** Shows that the node is only busy, and that other connections would just add to its work. */
  void heardBeat() {
    if (isRaised()) {
      wayOpenUntilMillis = cluster.scheduler.now() + BEAT_TRUSTED_MILLIS;
    }
  }

  private boolean begin() {
    if (isRaised()) {
      return false;
    }
    sinceMillis = cluster.scheduler.now();
    pauseMillis = PAUSE_MILLIS_MIN;
    return true;
  }

  private void ask() {
    if (!suspect.isAwaited()) {
      drop();
      return;
    }
    if (suspect.mayGoDirect() && !vouchedFor) {
      // The proxy may be what has failed, and the direct way may have opened long ago.
      suspect.tryThrough(null);
    }
    if (check != null && check.deservesPatience()) {
      nextRound.ringWithin(PAUSE_MILLIS_MIN);
      return;
    }
    witnessTurn += check == null ? 0 : 1;
    forgetCheck();
    Peer witness = suspect.id == 0 ? null : cluster.helpers.pick(suspect, witnessTurn);
    if (witness == null || cluster.scheduler.now() - sinceMillis >= SILENCE_MILLIS_MAX) {
      suspect.fallSilent();
    }
    if (witness != null) {
      check = new Check(witness);
      witness.start(check);
    }
    long untilProxyMillis = sinceMillis + PROXY_AFTER_MILLIS - cluster.scheduler.now();
    nextRound.ringWithin(
        untilProxyMillis > PAUSE_MILLIS_MIN
            ? Math.min(pauseMillis, untilProxyMillis)
            : pauseMillis);
    pauseMillis = Math.min(2 * pauseMillis, PAUSE_MILLIS_MAX);
  }

  private void forgetCheck() {
    if (check != null) {
      check.forget();
      check = null;
    }
  }

  /** Patient, or a witness that is as busy would be suspected in its turn, and so on. */
  private final class Check extends Call {
    private final Peer witness;
    private final boolean neededDial;
    private final long askedAtMillis = cluster.scheduler.now();

    Check(Peer witness) {
      super(Kind.PATIENT);
      this.witness = witness;
      neededDial = !witness.isConnected();
    }

    /**
     * Whether the witness seems busy and not gone, so that dialling the next would only add work.
     */
    boolean deservesPatience() {
      long now = cluster.scheduler.now();
      return now - askedAtMillis < PAUSE_MILLIS_MAX
          && (now < busyUntilMillis || (neededDial && witness.isConnected()));
    }

    @Override
    Message request(long requestId) {
      return new Routing.CheckNode(requestId, suspect.id);
    }

    @Override
    boolean isIncidental() {
      return true;
    }

    @Override
    void answered(Reply reply) {
      check = null;
      if (reply instanceof Routing.NodeChecked checked && checked.answers()) {
        if (cluster.scheduler.now() < wayOpenUntilMillis && suspect.hasOpenChannel()) {
          return;
        }
        boolean hasWaited = cluster.scheduler.now() - sinceMillis >= PROXY_AFTER_MILLIS;
        if (vouchedFor && (hasWaited || suspect.isProxied() || !suspect.hasOpenChannel())) {
          suspect.tryThrough(witness);
        } else if (!suspect.hasOpenChannel()) {
          // It may have only just come back, while an earlier try to connect still hangs.
          suspect.tryThrough(null);
        }
        if (vouchedFor) {
          suspect.probeApartFromEnqueues();
        }
        vouchedFor = true;
      } else {
        vouchedFor = false;
        // This witness may be on the client's own side of a cut.
        witnessTurn++;
        suspect.fallSilent();
      }
    }

    @Override
    void lost(boolean mayHaveArrived) {
      if (equals(check)) {
        check = null;
        nextRound.ringWithin(0);
      }
    }
  }
}

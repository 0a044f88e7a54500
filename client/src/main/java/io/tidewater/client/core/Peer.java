package io.tidewater.client.core;

import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A node as this client sees it: up to three connections, and whether it responds.
 *
 * <p>A node that owes an answer and has been quiet is probed with a map fetch, on a connection that
 * is there already. If that goes unanswered too, a {@link Suspicion} finds out why. A node that
 * only this client cannot reach is then reached through another, until the direct way works again.
 * So is one behind a {@link BadWay}.
 */
final class Peer {
  /** {@code SILENT} keeps its connections; {@code DOWN} has lost one. */
  enum Health {
    UP,
    SILENT,
    DOWN
  }

  private static final long QUIET_MILLIS = 100;
  private static final long SLACK_MILLIS_MAX = 1_000;
  private static final long PROBE_PATIENCE_MILLIS = 200;

  /**
   * For a dispatcher's first word. Workers come in crowds, and one that tried the next node instead
   * would only add to the connections that everyone is waiting for.
   */
  private static final long NEWCOMER_PATIENCE_MILLIS = 4_000;

  private static final long PROBE_GAP_MILLIS = 40;

  /**
   * After a probe, the next waits this many times as long as probes stand in line there. A crowd
   * that asked again at once would keep the line too long for the node to elect a leader.
   */
  private static final int PROBE_GAP_PER_WAIT = 4;

  private static final long PROBE_GAP_MILLIS_MAX = 2_000;
  private static final long REDIAL_MILLIS_MAX = 500;

  /** A full node turns thousands away, and each try costs it a handshake. */
  private static final int REDIAL_FACTOR_WHEN_FULL = 8;

  private static final long FAILURES_FORGOTTEN_MILLIS = 10_000;
  private static final long UPKEEP_MILLIS = 30_000;

  /** For a connection that a worker has left, or that only carried questions about nodes. */
  private static final long LINGER_MILLIS = 3_000;

  private static final String NO_ANSWER = "it does not answer";

  /** A seed's is 0. */
  final int id;

  final String address;
  private final Cluster cluster;
  private final Scheduler scheduler;
  private final Scheduler.Alarm watch;
  private final Scheduler.Alarm nextProbe;
  private final Scheduler.Alarm upkeep;
  private final Scheduler.Alarm linger;
  private final List<Message> lossNotices = new ArrayList<>(0);
  private final Suspicion suspicion;
  private final BadWay badWay;
  private final AnswerTime callTime = new AnswerTime();
  private final AnswerTime probeTime = new AnswerTime();
  private @Nullable Peer proxy;

  /** A connection by another way, which replaces the present ones if it is answered. */
  private @Nullable Channel trial;

  private Channel general;
  private Channel bulk;

  /** For urgent calls, while the general one is busy with results. */
  private @Nullable Channel urgent;

  private boolean hasRoomForUrgent = true;
  private Health health = Health.UP;
  private String problem = "";
  private @Nullable String denial;
  private @Nullable Probe probe;
  private long quietSinceMillis;
  private long probeNotBeforeMillis = Long.MIN_VALUE;
  private long failedAtMillis;
  private int failures;
  private long roundTripMillisMin = -1;
  private boolean callsAreRare;
  private boolean used;
  private boolean everHeard;
  private boolean subscribed;
  private boolean full;
  private boolean cutOff;
  private boolean closed;

  Peer(int id, String address, Cluster cluster) {
    this.id = id;
    this.address = address;
    this.cluster = cluster;
    scheduler = cluster.scheduler;
    watch = scheduler.alarm(this::watch);
    nextProbe = scheduler.alarm(this::probe);
    upkeep = scheduler.alarm(this::upkeep);
    linger = scheduler.alarm(this::closeIfLeftOver);
    suspicion = new Suspicion(this, cluster);
    badWay = new BadWay(this, cluster);
    general = new Channel(this, null, cluster);
    bulk = new Channel(this, null, cluster);
    quietSinceMillis = scheduler.now();
  }

  Health health() {
    return health;
  }

  /** Whether it is up. If it is not, asking sets off a probe, whose result is announced. */
  boolean isUsable() {
    if (health != Health.UP) {
      probe();
      if (!full) {
        suspicion.raiseSoon();
      }
    }
    return health == Health.UP;
  }

  /** Whether it is up, not even suspected, and reached directly. */
  boolean isSound() {
    return health == Health.UP && !isSuspected() && proxy == null;
  }

  /** Whether it last said that it reaches no shard. */
  boolean isCutOff() {
    return cutOff;
  }

  void setCutOff(boolean isNow) {
    if (cutOff != isNow) {
      cutOff = isNow;
      cluster.changed();
    }
  }

  boolean isProxied() {
    return proxy != null;
  }

  boolean isSuspected() {
    return suspicion.isRaised();
  }

  /** Whether anything waits to hear from it. */
  boolean isAwaited() {
    return awaitsPromptAnswer() || nextProbe.isSet();
  }

  /** Whether the connection that carries subscriptions is open. */
  boolean isConnected() {
    return general.isOpen();
  }

  boolean hasOpenChannel() {
    return general.isOpen() || bulk.isOpen();
  }

  boolean isBusyWithResults() {
    return general.isBusyWithResults();
  }

  boolean hasSubscription() {
    return general.hasStream();
  }

  /** Whether a call of this kind needs no new connection. */
  boolean hasChannelFor(Call.Kind kind) {
    return (kind == Call.Kind.BULK ? bulk : general).isDialled();
  }

  /** What was last wrong with it; empty while it is up. */
  String problem() {
    if (health == Health.UP) {
      return isSuspected() ? address + ": " + NO_ANSWER : "";
    }
    return address + ": " + problem;
  }

  /** The code with which it turned this client away, if it did. */
  @Nullable String denial() {
    return health == Health.UP ? null : denial;
  }

  void forgetDenial() {
    denial = null;
  }

  void start(Call call) {
    if (call.expectsPromptAnswer() && !awaitsPromptAnswer()) {
      callsAreRare = scheduler.now() - quietSinceMillis >= QUIET_MILLIS;
      quietSinceMillis = scheduler.now();
      watch.ringWithin(QUIET_MILLIS);
    }
    used = true;
    subscribed |= call.kind == Call.Kind.STREAM;
    if (!upkeep.isSet()) {
      upkeep.ringWithin(UPKEEP_MILLIS);
    }
    general = general.hasEnded() ? new Channel(this, proxy, cluster) : general;
    bulk = bulk.hasEnded() ? new Channel(this, proxy, cluster) : bulk;
    channelFor(call.kind).start(call);
  }

  private Channel channelFor(Call.Kind kind) {
    if (kind == Call.Kind.URGENT && general.isBusyWithResults() && hasRoomForUrgent) {
      urgent = urgent == null || urgent.hasEnded() ? new Channel(this, proxy, cluster) : urgent;
      return urgent;
    }
    return kind == Call.Kind.BULK ? bulk : general;
  }

  private void closeUrgent() {
    if (urgent != null) {
      urgent.close();
    }
  }

  private void closeUrgentIfIdle() {
    if (urgent != null && urgent.isIdle()) {
      urgent.close();
    }
  }

  /** Asks for its map and leaders, as soon as that would not be too often. */
  void probe() {
    if (probe != null) {
      return;
    }
    long now = scheduler.now();
    if (now < probeNotBeforeMillis) {
      nextProbe.ringBy(probeNotBeforeMillis);
      return;
    }
    probeNotBeforeMillis = now + PROBE_GAP_MILLIS;
    boolean onBulk = health == Health.UP && bulk.isDialled() && !general.isDialled();
    probe = new Probe(onBulk ? Call.Kind.BULK : Call.Kind.URGENT, now);
    start(probe);
  }

  /** A node that holds producers back has stopped reading their connections, but reads this one. */
  void probeApartFromEnqueues() {
    if (probe != null && probe.kind == Call.Kind.BULK) {
      probe.forget();
      probe = new Probe(Call.Kind.URGENT, scheduler.now());
      start(probe);
    }
  }

  void probeIfQuiet() {
    if (scheduler.now() >= probeDueMillis()) {
      probe();
    }
  }

  private long probeDueMillis() {
    long expected = Math.min(callTime.millisAt(quietSinceMillis) * 3 / 2, SLACK_MILLIS_MAX);
    return quietSinceMillis + Math.max(QUIET_MILLIS + slackMillis(), expected);
  }

  /**
   * A node that is heard from while enqueues wait is holding them back, and each probe adds to its
   * load. So they grow rarer, which adds a little to a wait that is long already.
   */
  private long slackMillis() {
    long heldMillis = subscribed ? 0 : bulk.longestWaitMillisAt(quietSinceMillis);
    return Math.max(0, Math.min(heldMillis / 2 - PROBE_PATIENCE_MILLIS, SLACK_MILLIS_MAX));
  }

  /** Has the jobs that a lost call may have been sent released, once the node is reached again. */
  void tellOfLoss(Call call, String queue, List<LeaseToken> lastReceived) {
    long lastLeaseId = lastReceived.stream().mapToLong(LeaseToken::leaseId).max().orElse(0);
    lossNotices.add(new WorkerRequest.Lost(call.id(), queue, lastLeaseId));
  }

  /** It has failed, as far as can be told. */
  void fallSilent() {
    if (health == Health.UP) {
      health = Health.SILENT;
      denial = null;
      problem = NO_ANSWER;
      cluster.changed();
    }
  }

  /** Tries to reach it through that node, or directly for null, unless such a try is under way. */
  void tryThrough(@Nullable Peer other) {
    boolean underWay = trial != null && !trial.hasEnded() && Objects.equals(trial.proxy, other);
    if (!underWay && (other == null || !other.equals(proxy)) && denial() == null && !full) {
      endTrial();
      trial = new Channel(this, other, cluster);
      trial.start(new MapFetch(cluster).padded());
    }
  }

  private void endTrial() {
    if (trial != null) {
      trial.close();
      trial = null;
    }
  }

  private void switchTo(Channel answered) {
    List<Channel> old = List.of(general, bulk);
    trial = null;
    proxy = answered.proxy;
    badWay.stopSeeking();
    general = answered;
    bulk = new Channel(this, proxy, cluster);
    old.forEach(Channel::close);
    closeUrgent();
    cluster.changed();
  }

  void heardBeat() {
    suspicion.heardBeat();
  }

  void answered(Call call, long nowMillis) {
    if (call.expectsPromptAnswer() && !(call instanceof MapFetch)) {
      callTime.note(call.openedAtMillis(), nowMillis);
    }
    if (callsAreRare && !awaitsPromptAnswer()) {
      // It would wake the thread for nothing. Frequent calls share one alarm, which is cheaper.
      watch.cancel();
    }
    if (nowMillis - call.openedAtMillis() < QUIET_MILLIS + Math.max(roundTripMillisMin, 0)) {
      badWay.answeredPromptly();
    }
  }

  /** Whether it is reached through another node, and the direct way is worth a try. */
  boolean mayGoDirect() {
    return proxy != null && !badWay.avoidsDirect();
  }

  void heard(Channel channel) {
    everHeard = true;
    full = false;
    if (channel.equals(trial)) {
      switchTo(channel);
    } else if (health == Health.UP && suspicion.blamesTheWay()) {
      badWay.stalled();
    }
    badWay.heard(channel);
    if (suspicion.isRaised()) {
      if (!badWay.isBeingLeft()) {
        endTrial();
      }
      suspicion.drop();
      watch.ringWithin(QUIET_MILLIS);
    }
    if (!lossNotices.isEmpty() && general.isOpen()) {
      lossNotices.forEach(general::send);
      lossNotices.clear();
    }
    quietSinceMillis = scheduler.now();
    if (health != Health.UP) {
      health = Health.UP;
      watch.ringWithin(QUIET_MILLIS);
      cluster.changed();
    }
  }

  void broke(Channel channel, @Nullable String code, String reason) {
    if (channel.equals(trial)) {
      trial = null;
      return;
    }
    if (channel.equals(urgent) && full) {
      // The node still serves the connections that it has.
      hasRoomForUrgent = false;
      return;
    }
    if (channel.wasOpened()) {
      suspicion.forgetVouching();
      badWay.broke(channel, channel.equals(bulk) ? general : bulk);
    }
    if (proxy != null) {
      // The proxy may be what has failed.
      switchToDirect();
    }
    long now = scheduler.now();
    failures = now - failedAtMillis > FAILURES_FORGOTTEN_MILLIS ? 0 : Math.min(failures + 1, 10);
    failedAtMillis = now;
    long wait = Math.min(10L << failures, REDIAL_MILLIS_MAX) * (full ? REDIAL_FACTOR_WHEN_FULL : 1);
    probeNotBeforeMillis = now + wait / 2 + cluster.random.nextLong(wait / 2);
    health = Health.DOWN;
    denial = code;
    problem = reason;
    cluster.changed();
  }

  private void switchToDirect() {
    proxy = null;
    general.close();
    bulk.close();
    closeUrgent();
  }

  /**
   * Whether it ended the last connection for want of room. It is then alive, so witnesses and other
   * ways would only add to the crowds.
   */
  void setFull(boolean isFull) {
    full = isFull;
  }

  boolean isFull() {
    return full;
  }

  void channelIsIdle(Channel channel) {
    if (channel.equals(general) && (subscribed || !general.servesCallers())) {
      linger.cancel();
      // If one is needed again so soon it stays, or a lasting overload would be dialled all along.
      boolean neededAgain = !subscribed && cluster.helpers.areKept();
      linger.ringWithin(neededAgain ? UPKEEP_MILLIS : LINGER_MILLIS);
      if (neededAgain) {
        cluster.helpers.keepFor(UPKEEP_MILLIS);
      }
    }
  }

  private void closeIfLeftOver() {
    if (general.isIdle() && (subscribed || !general.servesCallers())) {
      general.close();
      if (!subscribed) {
        cluster.helpers.keepFor(UPKEEP_MILLIS);
      }
      subscribed = false;
    }
  }

  /** Returns whether no connection is left. */
  boolean closeIdleChannels() {
    if (bulk.isIdle()) {
      bulk.close();
    }
    if (general.isIdle()) {
      general.close();
    }
    closeUrgentIfIdle();
    return bulk.hasEnded() && general.hasEnded() && (urgent == null || urgent.hasEnded());
  }

  /** Whether the client has let go of it, as after its member has left or moved. */
  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
    general.close();
    bulk.close();
    closeUrgent();
    endTrial();
    suspicion.drop();
    badWay.stopSeeking();
    watch.cancel();
    nextProbe.cancel();
    upkeep.cancel();
    linger.cancel();
  }

  private boolean awaitsPromptAnswer() {
    return general.awaitsPromptAnswer()
        || bulk.awaitsPromptAnswer()
        || (urgent != null && urgent.awaitsPromptAnswer());
  }

  private void watch() {
    if (health != Health.UP || isSuspected() || !awaitsPromptAnswer()) {
      return;
    }
    probeIfQuiet();
    long now = scheduler.now();
    if (probe == null) {
      watch.ringBy(Math.max(Math.max(probeDueMillis(), probeNotBeforeMillis), now + 1));
      return;
    }
    boolean isNewcomer = subscribed && !everHeard && !bulk.awaitsPromptAnswer();
    long patience =
        isNewcomer
            ? NEWCOMER_PATIENCE_MILLIS
            : PROBE_PATIENCE_MILLIS + 2 * Math.max(roundTripMillisMin, 0) + slackMillis();
    long silentAtMillis = Math.max(probe.sentAtMillis, quietSinceMillis) + patience;
    if (now < silentAtMillis) {
      watch.ringBy(Math.min(silentAtMillis, now + QUIET_MILLIS));
    } else {
      suspicion.raiseNow();
    }
  }

  /** Only a write reveals a connection whose other end has vanished. */
  private void upkeep() {
    boolean wasUsed = used;
    used = false;
    hasRoomForUrgent = true;
    if (!general.isBusyWithResults()) {
      closeUrgentIfIdle();
    }
    if (wasUsed || !closeIdleChannels()) {
      upkeep.ringWithin(UPKEEP_MILLIS);
      // Workers that started together come here together, and those at work need not ask.
      if (!general.isIdle() && scheduler.now() - quietSinceMillis >= LINGER_MILLIS) {
        probeIfQuiet();
      }
      if (mayGoDirect()) {
        endTrial();
        tryThrough(null);
      }
    } else {
      endTrial();
      switchToDirect();
    }
  }

  private final class Probe extends MapFetch {
    private final long sentAtMillis;

    Probe(Call.Kind kind, long sentAtMillis) {
      super(kind, cluster);
      this.sentAtMillis = sentAtMillis;
    }

    @Override
    void answered(Reply reply) {
      probe = null;
      long now = scheduler.now();
      long took = Math.min(now - sentAtMillis, 1_000);
      roundTripMillisMin = roundTripMillisMin < 0 ? took : Math.min(roundTripMillisMin, took);
      probeTime.note(sentAtMillis, now);
      long gap = PROBE_GAP_PER_WAIT * (probeTime.millisAt(now) - roundTripMillisMin);
      probeNotBeforeMillis =
          Math.max(probeNotBeforeMillis, now + Math.min(gap, PROBE_GAP_MILLIS_MAX));
      super.answered(reply);
    }

    @Override
    void lost(boolean mayHaveArrived) {
      probe = null;
    }
  }
}

package io.tidewater.consensus.raft;

import io.tidewater.consensus.Room;
import io.tidewater.consensus.state.Entry;
import io.tidewater.consensus.state.EntryLog;
import io.tidewater.consensus.state.Position;
import io.tidewater.consensus.wal.GroupStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A leader's view of one follower. It either probes, by heartbeat, for the place where their logs
 * match, or streams entries from there within a window of bytes.
 */
final class Progress {
  private static final long UNKNOWN_LAG_MILLIS = Long.MAX_VALUE;
  private static final long BLOCKED_MILLIS = 2_000;

  private final int node;
  private final RoundTrip roundTrip;
  private final Replica replica;
  private final Leader leadership;
  private final RaftNode host;
  private final GroupStore store;
  private final EntryLog log;

  private long round;
  private long firstValidRound;
  private boolean probing = true;
  private boolean heartbeatDue = true;
  private boolean reading;

  /** The last index sent, or while probing the one being tried. */
  private long sent;

  private long heldAfter = Long.MAX_VALUE;
  private long streamStart;
  private long received;
  private long receivedAtLastBeat;
  private long mostReceived;
  private long awaitedSinceMillis = Long.MAX_VALUE;
  private long durable;
  private long returnedStamp;
  private long heardMillis;
  private boolean hasAnswered;
  private Health health = Health.UNKNOWN;

  /** No entry after this one is cut in its log. An earlier leader may have cut any of its own. */
  private long cutThrough;

  private boolean wasSentCut;

  private long recoveryNonce;
  private long readmissionIndex;
  private boolean readmissionDue;

  private long markIndex;
  private long markMillis;
  private long lagMillis = UNKNOWN_LAG_MILLIS;

  Progress(Replica replica, Leader leadership, int node) {
    this.replica = replica;
    this.leadership = leadership;
    this.node = node;
    host = replica.host();
    store = replica.store();
    log = store.log();
    roundTrip = new RoundTrip(host.platform().clock());
    heardMillis = host.now();
    cutThrough = log.last();
    forgetProgress();
  }

  int node() {
    return node;
  }

  /** What a write takes there. A new leader has timed few, so the last reported one counts too. */
  long writeMillis() {
    return Math.max(TimeUnit.NANOSECONDS.toMillis(roundTrip.usualNanos()), health.diskLagMillis());
  }

  RoundTrip roundTrip() {
    return roundTrip;
  }

  /** Saves a new leader the round trip of a probe. */
  void assumeUpToDate() {
    stream();
  }

  /** It is sent no entry after this one. */
  void holdAfter(long index) {
    heldAfter = index;
  }

  void sentCut(long index) {
    cutThrough = Math.max(cutThrough, index);
    wasSentCut = true;
  }

  /** It has said that it lacks no payload, after applying every entry that may be cut. */
  boolean isKnownWhole() {
    Long wholeThrough = health.wholeThrough();
    return wholeThrough != null && wholeThrough >= cutThrough;
  }

  /** It has said that it lacks payloads, or has yet to apply a cut entry of this leader's. */
  boolean owesPayloads() {
    return health.wholeThrough() == null || (wasSentCut && !isKnownWhole());
  }

  boolean isStreaming() {
    return !probing;
  }

  long durable() {
    return durable;
  }

  long returnedStamp() {
    return returnedStamp;
  }

  long received() {
    return received;
  }

  long silentMillis() {
    return host.now() - heardMillis;
  }

  boolean hasAnswered() {
    return hasAnswered;
  }

  boolean isPresent() {
    return silentMillis() < leadership.silenceLimitMillis();
  }

  /** It answers heartbeats and would take entries, but none of them gets there. */
  boolean isBlocked() {
    return !probing
        && host.now() - awaitedSinceMillis >= BLOCKED_MILLIS
        && host.now() - host.deliveredAtMillis(node) >= BLOCKED_MILLIS;
  }

  Health health() {
    return isPresent() ? health : Health.UNKNOWN;
  }

  /** As last reported, since a silent follower may be needed when it is back. */
  @Nullable Integer logBytesMin() {
    return health.logBytesMin();
  }

  /** One that takes no entries has no room to offer: a full follower would have to stand in. */
  Room room() {
    Room reported = health().room();
    return probing && reported == Room.AVAILABLE ? Room.RECLAIMING : reported;
  }

  /** Whether it is present, and has what the leader had that long ago. */
  boolean isWithin(long millis) {
    return isPresent() && !probing && Math.max(lagMillis, host.now() - markMillis) <= millis;
  }

  boolean isAtRest() {
    return durable == log.last() || !isPresent();
  }

  /** Entries after this index are best kept in memory for it. */
  long needsMemoryAfter() {
    return isPresent() ? sent : log.last();
  }

  /** Whether what echoes this round was sent after the follower's latest recovery request. */
  boolean isValid(long echoedRound) {
    return echoedRound >= firstValidRound;
  }

  void receive(RaftMessage.Ack ack) {
    if (!isValid(ack.round()) || ack.received() > log.last()) {
      return;
    }
    heard(ack.health());
    returnedStamp = Math.max(returnedStamp, ack.stamp());
    durable = Math.max(durable, ack.durable());
    roundTrip.durable(durable);
    if (durable > store.durable()) {
      host.sharedSync().endWait();
    }
    if (ack.round() == round) {
      received = Math.max(received, ack.received());
      if (received >= sent) {
        sent = received;
        if (probing) {
          stream();
        }
      }
    }
  }

  void receive(RaftMessage.Reject reject) {
    if (!isValid(reject.round())) {
      return;
    }
    heard(reject.health());
    long next = Math.max(log.lastNotAfter(reject.hint()), replica.oldestSendable());
    if (reject.round() == round && !(probing && next == sent)) {
      probe(next);
    }
  }

  /**
   * Voids all that the follower has acknowledged, and appends an entry whose commit will readmit
   * it. No candidate that holds a vote which it has forgotten can win once that entry is committed.
   */
  void recoveryRequested(long nonce) {
    if (readmissionIndex == 0 || nonce != recoveryNonce) {
      recoveryNonce = nonce;
      forgetProgress();
      readmissionIndex = replica.append(Entry.Kind.NO_OP, Entry.NO_DATA);
    }
    readmissionDue = true;
  }

  void tick() {
    if (received > mostReceived) {
      mostReceived = received;
      awaitedSinceMillis = Long.MAX_VALUE;
      host.deliveredTo(node);
    } else if (!isPresent() || !health.accepting()) {
      awaitedSinceMillis = Long.MAX_VALUE;
    } else if (!probing && sent > mostReceived) {
      awaitedSinceMillis = Math.min(awaitedSinceMillis, host.now());
    }
    if (durable >= markIndex) {
      lagMillis = host.now() - markMillis;
      markIndex = log.last();
      markMillis = host.now();
    }
  }

  void beat(boolean quiet) {
    sendHeartbeat(quiet);
    boolean stalled = !probing && received < sent && received == receivedAtLastBeat;
    if (stalled && isPresent() && health.accepting() && sent >= log.base()) {
      // It queues behind the entries, so it is rejected only if they were lost and not just slow.
      sendEntries(List.of());
    }
    receivedAtLastBeat = received;
  }

  void flush() {
    if (readmissionDue && store.commit() >= readmissionIndex) {
      readmissionDue = false;
      Position floor = new Position(store.term(), readmissionIndex);
      replica.send(
          node, new RaftMessage.Readmit(store.group(), store.term(), recoveryNonce, floor));
    }
    if (sent < replica.oldestSendable()) {
      probe(replica.oldestSendable());
    }
    if (heartbeatDue) {
      sendHeartbeat(false);
    }
    while (!probing && !reading && sent < lastToSend() && health.accepting() && hasWindow()) {
      sendNext();
    }
  }

  void sendHeartbeat(boolean quiet) {
    heartbeatDue = false;
    long oldest = replica.oldestSendable();
    if (probing) {
      sent = Math.max(sent, oldest);
      replica.tellOfRuns();
    }
    boolean isOldest = probing && sent == oldest;
    replica.send(
        node,
        new RaftMessage.Heartbeat(
            store.group(),
            store.term(),
            round,
            leadership.stamp(),
            placeToCheck(),
            commitToTell(),
            isOldest,
            quiet,
            replica.lacksBeforeEpoch(),
            mayOwe() ? true : null,
            isOldest ? store.termEnds() : null));
  }

  /** One that has no debt and is about to have none need not know. */
  private boolean mayOwe() {
    return (owesPayloads() || health.isStrained())
        && leadership.payloadCopies().areOnMajorityWithout(node);
  }

  /** Never an entry in flight, which the heartbeat could overtake. */
  private @Nullable Position placeToCheck() {
    if (probing) {
      return log.positionAt(sent);
    }
    return received > 0 && received >= log.base() ? log.positionAt(received) : null;
  }

  private long lastToSend() {
    return Math.min(log.last(), heldAfter);
  }

  /** A follower that is held back must not take itself for one that has fallen behind. */
  private long commitToTell() {
    return Math.min(store.commit(), Math.max(sent, heldAfter));
  }

  private boolean hasWindow() {
    return log.bytesBetween(Math.max(durable, streamStart), sent) < host.windowBytes();
  }

  private void sendNext() {
    List<Entry> entries = new ArrayList<>();
    long bytesMax = Math.min(Outbox.MESSAGE_BYTES, host.windowBytes());
    for (long index = sent + 1; index <= lastToSend(); index++) {
      byte[] data = log.dataAt(index);
      if (data == null || log.bytesBetween(sent, index - 1) >= bytesMax) {
        break;
      }
      entries.add(new Entry(log.termAt(index), log.kindAt(index), data));
    }
    if (!entries.isEmpty()) {
      sendEntries(entries);
      return;
    }
    reading = true;
    long after = sent;
    replica.readBack(after + 1, bytesMax, read -> sendRead(after, read));
  }

  private void sendRead(long after, List<Entry> entries) {
    reading = false;
    if (!entries.isEmpty() && !probing && sent == after && leadership.isCurrent(this)) {
      sendEntries(entries);
    }
  }

  private void sendEntries(List<Entry> entries) {
    Position previous = log.positionAt(sent);
    List<Entry> toSend = new ArrayList<>(entries.size());
    long bytes = 0;
    for (Entry entry : entries) {
      boolean mayShrink = ++sent <= store.applied() && entry.kind() == Entry.Kind.PROPOSAL;
      toSend.add(mayShrink ? leadership.lazyReplication().abridge(this, sent, entry) : entry);
      bytes += Entry.HEADER_BYTES + toSend.getLast().data().length;
      if (entry.kind() != Entry.Kind.PROPOSAL) {
        // Its commit may readmit a run, or make the follower a voter.
        replica.tellOfRuns();
      }
    }
    host.outbox()
        .replicate(
            node,
            new RaftMessage.Append(
                store.group(),
                store.term(),
                round,
                leadership.stamp(),
                previous,
                commitToTell(),
                toSend),
            bytes);
    if (!entries.isEmpty()) {
      roundTrip.sent(sent);
    }
  }

  private void heard(Health reported) {
    heardMillis = host.now();
    hasAnswered = true;
    health = reported;
  }

  private void stream() {
    probing = false;
    streamStart = sent;
  }

  private void probe(long index) {
    round = leadership.nextRound();
    probing = true;
    heartbeatDue = true;
    sent = index;
    received = 0;
    roundTrip.abandon();
  }

  private void forgetProgress() {
    probe(log.last());
    firstValidRound = round;
    durable = 0;
    mostReceived = 0;
    awaitedSinceMillis = Long.MAX_VALUE;
    health = Health.UNKNOWN;
    markIndex = log.last();
    markMillis = host.now();
    lagMillis = UNKNOWN_LAG_MILLIS;
  }
}

package io.tidewater.dispatch.limits;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidewater.platform.Network;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.IssuerSearch;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.protocol.message.LimitMessage.PermitsGranted;
import io.tidewater.protocol.message.LimitMessage.PermitsWanted;
import io.tidewater.protocol.message.LimitMessage.Want;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One queue's conversation with its issuer, about all of its limits that are in use here. */
final class QueuePermits {
  private static final long ASK_EVERY = MILLISECONDS.toNanos(LimitMessage.ASK_MILLIS);
  private static final long SECOND_TRY_AFTER = ASK_EVERY / 5;
  private static final long RESEND_EVERY = MILLISECONDS.toNanos(LimitMessage.RESEND_MILLIS);
  private static final long ELECTION_MAX = MILLISECONDS.toNanos(800);

  /** The request that awaits its answer, and the gates that it speaks for. */
  private record Request(
      long number,
      long madeAt,
      @Nullable Epoch epoch,
      boolean lostTrack,
      List<Gate> gates,
      List<Want> wants) {}

  private final String queue;
  private final Limiter limiter;
  private final long holder;
  private final Map<Limit.Name, Gate> gates = new LinkedHashMap<>();
  private final Set<Gate> inUse = new LinkedHashSet<>();
  private @Nullable Epoch epoch;
  private @Nullable Request request;
  private long hurriedAt;
  private long requests;
  private long turns;
  private long askedAt;
  private long pause = ASK_EVERY;
  private int issuer;
  private int dispatchers = 1;
  private boolean hasNews;
  private boolean lostTrack;

  /** Whether a gate is shut only because the issuer has yet to decide. */
  private boolean undecided;

  /** Whether the issuer may believe that something is held here. */
  private boolean onAccount;

  private final List<LongConsumer> awaitingCount = new ArrayList<>();
  private long awaitedFromRequest;

  /** The issuer had this after they began to wait, so its later counts are new enough. */
  private @Nullable Epoch tooOld;

  QueuePermits(Limiter limiter, String queue, long holder) {
    this.limiter = limiter;
    this.queue = queue;
    this.holder = holder;
  }

  String queue() {
    return queue;
  }

  @Nullable Epoch epoch() {
    return epoch;
  }

  Gate gate(Limit.Name name) {
    return gates.computeIfAbsent(name, _ -> new Gate(this, name));
  }

  int dispatchers() {
    return dispatchers;
  }

  long nextTurn() {
    return ++turns;
  }

  void use(Gate gate) {
    if (inUse.add(gate)) {
      undecided = true;
      askSoon();
    }
  }

  boolean uses(Gate gate) {
    return inUse.contains(gate);
  }

  void forgetIfUnused(Gate gate) {
    if (!gate.hasMembers() && !inUse.contains(gate)) {
      gates.remove(gate.name());
    }
  }

  /** A lease of this epoch may be open though nothing here counts it. */
  void loseTrack() {
    lostTrack = true;
    askSoon();
  }

  void afterNextCount(LongConsumer action) {
    awaitingCount.add(action);
    awaitedFromRequest = requests + 1;
    tooOld = null;
    askSoon();
  }

  private void followCount(PermitsGranted granted, long now) {
    Epoch latest = granted.epoch();
    // Another issuer's count may have begun at any time.
    if (tooOld == null || tooOld.shard() != latest.shard() || tooOld.term() != latest.term()) {
      tooOld = latest;
      loseTrack();
    } else if (!latest.equals(tooOld) && !granted.counting()) {
      awaitingCount.forEach(action -> action.accept(now));
      awaitingCount.clear();
    }
  }

  boolean isUndecided() {
    return undecided;
  }

  boolean hasNoGates() {
    return gates.isEmpty();
  }

  boolean isSettled() {
    return inUse.isEmpty() && request == null && !onAccount && !lostTrack;
  }

  void wakeAll(long now) {
    inUse.forEach(gate -> {
      gate.refuseOverdueClaim(now);
      gate.wake(now);
    });
  }

  void askIfDue(Network network, Topology topology, long now) {
    long wait =
        request != null
            ? resendGap(request, now)
            : hasNews ? 0 : Math.min(pause, askedAt - hurriedAt);
    if (now - askedAt < wait) {
      return;
    }
    dispatchers = Math.max(1, topology.widthOf(queue));
    boolean repeats = request != null;
    Request open = request != null ? request : nextRequest(now);
    request = open;
    askedAt = now;
    long silentMillis = NANOSECONDS.toMillis(now - open.madeAt());
    IssuerSearch.shardsToAsk(topology, queue, epoch == null ? 0 : epoch.shard(), silentMillis)
        .forEach((shard, standIn) -> {
          var wanted =
              new PermitsWanted(
                  shard.id(),
                  queue,
                  standIn,
                  holder,
                  open.number(),
                  open.epoch(),
                  open.lostTrack(),
                  open.wants());
          boolean knowsLeader =
              !repeats
                  && epoch != null
                  && epoch.shard() == shard.id()
                  && shard.replicas().contains(issuer);
          (knowsLeader ? List.of(issuer) : shard.replicas())
              .forEach(node -> network.send(node, wanted));
        });
  }

  /** The issuer's successor comes within an election, and nothing tells a dispatcher when. */
  private static long resendGap(Request unanswered, long now) {
    return now - unanswered.madeAt() < ELECTION_MAX ? ASK_EVERY : RESEND_EVERY;
  }

  void receive(int from, PermitsGranted granted, long now) {
    Request answered = request;
    if (answered == null || granted.holder() != holder || granted.number() != answered.number()) {
      return;
    }
    request = null;
    issuer = from;
    undecided = granted.counting() || answered.gates().size() < inUse.size();
    onAccount = !answered.wants().isEmpty();
    if (!granted.epoch().equals(epoch)) {
      epoch = granted.epoch();
      lostTrack = false;
      gates.values().forEach(gate -> gate.enter(granted.epoch()));
      hurry(now);
    }
    boolean cutShort = false;
    for (int i = 0; i < answered.gates().size(); i++) {
      Gate gate = answered.gates().get(i);
      cutShort |= gate.isCutShortBy(granted.permits().get(i));
      if (gate.grant(granted.permits().get(i), answered.madeAt(), now)) {
        askSoon();
      }
      gate.wake(now);
    }
    // Starts leave the issuer's window a whole number of rounds after they entered it, so a request
    // that comes a moment early finds it full. One more try saves the round, and keeps the beat.
    if (pause == SECOND_TRY_AFTER) {
      pause = ASK_EVERY - SECOND_TRY_AFTER;
    } else {
      pause = cutShort ? SECOND_TRY_AFTER : ASK_EVERY;
    }
    if (!awaitingCount.isEmpty() && onAccount && answered.number() >= awaitedFromRequest) {
      followCount(granted, now);
    }
    if (hasNews) {
      askSoon();
    }
  }

  private Request nextRequest(long now) {
    hasNews = false;
    for (Gate gate : List.copyOf(inUse)) {
      if (gate.closeIfIdle(now)) {
        inUse.remove(gate);
        forgetIfUnused(gate);
      }
    }
    if (inUse.isEmpty()) {
      // No lease counts against a concurrency here.
      awaitingCount.clear();
    }
    List<Gate> listed = List.copyOf(inUse);
    return new Request(
        ++requests,
        now,
        epoch,
        lostTrack,
        listed,
        listed.stream().map(gate -> gate.want(now)).toList());
  }

  /** A count or a claim takes a moment, so the next requests follow each other quickly. */
  void hurry(long now) {
    hurriedAt = now;
    askSoon();
  }

  void askSoon() {
    hasNews = true;
    limiter.hasNews(this);
  }
}

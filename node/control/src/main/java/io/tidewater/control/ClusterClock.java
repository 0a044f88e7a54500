package io.tidewater.control;

import io.tidewater.control.TimeVote.Reading;
import io.tidewater.platform.Background;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClusterMap;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cluster time: this node's monotonic time, plus an offset that it has agreed with a few peers. It
 * is the machine's wall clock for as long as that is right, and runs on unmoved when that jumps.
 * Reading it is thread-safe. The rest is for the node's main thread.
 */
public final class ClusterClock implements Clock {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);
  private static final StoredFile<Passed> FILE = new StoredFile<>("time", Passed.class);
  private static final int PEERS_ASKED_MAX = 4;

  /** Two clocks that are read one after the other, in whole milliseconds, differ by this much. */
  private static final long ROUNDING_MILLIS = 2;

  private static final long ROUND_TRIP_MILLIS_MAX = 1_000;
  private static final long ASK_MILLIS_AT_START = 50;

  /** Only its peers can show a node that both of its clocks have stood still. */
  private static final long ASK_MILLIS = 1_000;

  private static final long ANSWER_LIFE_MILLIS = 3_000;
  private static final long START_WAIT_MILLIS = 1_000;

  /** Most machines may be given a wrong time together, by one bad time server, and soon undo it. */
  private static final long MAJORITY_WAIT_MILLIS = 60_000;

  private static final long STORE_MILLIS = 60_000;
  private static final long NEVER = Long.MAX_VALUE;

  /** A cluster time that has passed. */
  record Passed(long millis) {}

  private record Heard(long atMillis, Reading machine, Reading time, boolean agreed) {}

  private final Platform platform;
  private final Clock machine;
  private final long boot;
  private final long passedOffsetMillis;
  private final Set<Integer> asked = new LinkedHashSet<>();
  private final Map<Integer, Heard> heard = new TreeMap<>();
  private volatile long offsetMillis;

  /** What most machines last showed. However small its steps, this one is followed only so far. */
  private Reading anchor;

  private volatile boolean agreed;

  /** Whether most clocks have ever shown this time. A guess gives way to them at once. */
  private boolean confirmed;

  private boolean outvoted;

  private boolean warned;
  private boolean storing;
  private long firstAskedAtMillis = NEVER;
  private long askedAtMillis;
  private long choseAtMillis;
  private long doubtedAtMillis = NEVER;
  private long storeAtMillis;

  /** Reads the disk, and so blocks. The platform's clock is the machine's. */
  public ClusterClock(Platform platform) throws IOException {
    this.platform = platform;
    machine = platform.clock();
    boot = platform.random().nextLong();
    anchor = ownMachine();
    offsetMillis = anchor.offsetMillis();
    Passed passed = FILE.read(platform.disk());
    passedOffsetMillis = (passed == null ? 0 : passed.millis()) - monotonicMillis();
    choseAtMillis = monotonicMillis() - ASK_MILLIS;
    storeAtMillis = monotonicMillis();
  }

  @Override
  public long wallMillis() {
    long time = monotonicMillis() + offsetMillis;
    long shown = machine.wallMillis();
    return Math.abs(shown - time) <= ROUNDING_MILLIS ? shown : time;
  }

  @Override
  public long passedMillis() {
    return agreed ? wallMillis() : 0;
  }

  @Override
  public long monotonicNanos() {
    return machine.monotonicNanos();
  }

  /** Until this holds, the time is only what the machine says. */
  public boolean isAgreed() {
    return agreed;
  }

  /** Whether peers may be about to correct the time. A node that none answers must go on alone. */
  public boolean awaitsPeers() {
    return !agreed
        && firstAskedAtMillis != NEVER
        && monotonicMillis() - firstAskedAtMillis <= START_WAIT_MILLIS;
  }

  /** How far the machine's wall clock is ahead of cluster time, or 0 if the two agree. */
  public long machineErrorMillis() {
    Reading own = ownMachine();
    return own.agreesWith(current()) ? 0 : own.offsetMillis() - offsetMillis;
  }

  /** Asks this node too, as it can be reached and the usual peers perhaps cannot. */
  public void consult(int node) {
    if (asked.add(node)) {
      ask(node);
    }
  }

  /** Compares the time with the peers' now, and not at the next turn. */
  public void check() {
    if (agreed && monotonicMillis() - askedAtMillis >= ASK_MILLIS_AT_START) {
      askAll();
    }
  }

  public void receive(int from, TimeMessage message) {
    switch (message) {
      case TimeMessage.Ask ask -> answer(from, ask);
      case TimeMessage.Answer answer -> hear(from, answer);
    }
  }

  private void answer(int from, TimeMessage.Ask ask) {
    var answer =
        new TimeMessage.Answer(
            ask.boot(), ask.askedAtMillis(), machine.wallMillis(), wallMillis(), agreed);
    platform.network().send(from, answer);
    if (ask.clusterMillis() - answer.clusterMillis() > TimeVote.TOLERANCE_MILLIS) {
      check();
    }
  }

  private void hear(int from, TimeMessage.Answer answer) {
    long nowMillis = monotonicMillis();
    long errorMillis = (nowMillis - answer.askedAtMillis() + 1) / 2;
    if (answer.boot() == boot && asked.contains(from) && 2 * errorMillis <= ROUND_TRIP_MILLIS_MAX) {
      long readAtMillis = nowMillis - errorMillis;
      var news =
          new Heard(
              nowMillis,
              new Reading(answer.machineMillis() - readAtMillis, errorMillis),
              new Reading(answer.clusterMillis() - readAtMillis, errorMillis),
              answer.agreed());
      Heard before = heard.put(from, news);
      // A peer that only creeps ahead may have a clock that is being slewed.
      if (agreed && isAhead(news) && before != null && !before.time().agreesWith(news.time())) {
        agreeAnew();
      }
      review();
    }
  }

  private boolean isAhead(Heard peer) {
    return peer.agreed()
        && peer.time().offsetMillis() > offsetMillis
        && !peer.time().agreesWith(current());
  }

  /** This machine may have stood still, and then earlier answers only seem fresh. */
  private void agreeAnew() {
    heard.values().removeIf(each -> !isAhead(each));
    agreed = false;
    firstAskedAtMillis = monotonicMillis();
    askAll();
  }

  public void tick(ClusterMap map) {
    if (map.members().isEmpty()) {
      return;
    }
    long nowMillis = monotonicMillis();
    Reading own = ownMachine();
    boolean wrong = !own.agreesWith(current());
    boolean strays = wrong || outvoted || !own.agreesWith(anchor);
    if (!strays && Math.abs(own.offsetMillis() - offsetMillis) > ROUNDING_MILLIS) {
      offsetMillis = own.offsetMillis();
    }
    warn(agreed && wrong);

    if (nowMillis - choseAtMillis >= (agreed ? ASK_MILLIS : ASK_MILLIS_AT_START)) {
      choseAtMillis = nowMillis;
      askPeers(map);
    }
    if (agreed && !storing && nowMillis >= storeAtMillis) {
      store(map.formatVersion());
    }
  }

  /** Prefers live nodes that share a group with this one, and so a connection. */
  private void askPeers(ClusterMap map) {
    int self = platform.self();
    Set<Integer> partners = new HashSet<>();
    map.groups().stream()
        .filter(group -> group.replicas().contains(self))
        .forEach(group -> partners.addAll(group.replicas()));
    List<Integer> chosen =
        map.members().stream()
            .filter(member -> member.id() != self)
            .sorted(
                Comparator.comparing(ClusterMap.Member::down)
                    .thenComparing(member -> !partners.contains(member.id()))
                    .thenComparingInt(member -> Math.abs(member.id() - self)))
            .limit(PEERS_ASKED_MAX)
            .map(ClusterMap.Member::id)
            .toList();
    if (agreed) {
      asked.clear();
    }
    asked.addAll(chosen);
    heard.keySet().retainAll(asked);
    askAll();
    firstAskedAtMillis = Math.min(firstAskedAtMillis, monotonicMillis());
    review();
  }

  private void askAll() {
    askedAtMillis = monotonicMillis();
    asked.forEach(this::ask);
  }

  private void ask(int node) {
    platform.network().send(node, new TimeMessage.Ask(boot, monotonicMillis(), wallMillis()));
  }

  private void review() {
    heard.values().removeIf(each -> monotonicMillis() - each.atMillis() > ANSWER_LIFE_MILLIS);
    // Silent peers must not keep two right clocks from outvoting a wrong one.
    int peers = awaitsPeers() ? asked.size() : Math.min(asked.size(), Math.max(2, heard.size()));
    TimeVote vote = new TimeVote(peers + 1, ownMachine());
    for (Heard each : heard.values()) {
      vote.addMachine(each.machine());
      if (each.agreed()) {
        vote.addAgreedTime(each.time());
      }
    }
    if (agreed) {
      reconsider(vote);
    } else if (firstAskedAtMillis != NEVER) {
      firstTime(vote).ifPresent(this::adopt);
    }
    confirmed |= agreed && vote.majority().filter(current()::agreesWith).isPresent();
  }

  private Optional<Reading> firstTime(TimeVote vote) {
    if (vote.isKept(ownMachine())) {
      return Optional.of(ownMachine());
    }
    Optional<Reading> majority = vote.majority();
    if (majority.isPresent() || heard.isEmpty() || (!vote.isComplete() && awaitsPeers())) {
      return majority;
    }
    return vote.keptTime().or(() -> Optional.of(vote.likeliest(passedOffsetMillis)));
  }

  private void reconsider(TimeVote vote) {
    Reading majority = vote.majority().orElse(null);
    if (majority == null || majority.agreesWith(current())) {
      doubtedAtMillis = NEVER;
      Reading middle = vote.middleWith(current());
      if (majority == null && !middle.agreesWith(current())) {
        adopt(middle);
      }
      if (majority != null) {
        anchor = vote.asPeersHave(majority);
        outvoted = !majority.agreesWith(ownMachine());
      }
      if (majority != null && outvoted) {
        // The reading that was adopted may have come by a slow round trip, as at a start.
        offsetMillis = majority.nearestTo(offsetMillis);
      }
      return;
    }
    doubtedAtMillis = Math.min(doubtedAtMillis, monotonicMillis());
    if (!confirmed
        || vote.isKept(majority)
        || monotonicMillis() - doubtedAtMillis >= MAJORITY_WAIT_MILLIS) {
      adopt(majority);
    }
  }

  private void adopt(Reading time) {
    if (!time.agreesWith(current())) {
      LOG.warn(
          "Cluster time moves by {} ms, to follow most nodes", time.offsetMillis() - offsetMillis);
    }
    anchor = time;
    offsetMillis = time.offsetMillis();
    outvoted = !time.agreesWith(ownMachine());
    agreed = true;
    doubtedAtMillis = NEVER;
    storeAtMillis = monotonicMillis();
    // The question shows the new time to any peer that is behind it.
    askAll();
  }

  private void warn(boolean wrong) {
    if (wrong && !warned) {
      LOG.warn(
          "This machine's clock is off cluster time by {} ms. The node goes by cluster time",
          machineErrorMillis());
    } else if (warned && !wrong) {
      LOG.info("This machine's clock agrees with cluster time again");
    }
    warned = wrong;
  }

  private void store(int format) {
    Passed passed = new Passed(wallMillis());
    storeAtMillis = monotonicMillis() + STORE_MILLIS;
    storing = true;
    platform
        .background()
        .run(
            Background.Pool.MAINTENANCE,
            () -> {
              FILE.write(platform.disk(), format, passed);
              return passed;
            },
            _ -> storing = false,
            failure -> {
              storing = false;
              StoredFile.tolerateFullDisk(failure);
            });
  }

  private Reading current() {
    return new Reading(offsetMillis, 0);
  }

  /** Reads both clocks in one millisecond, as a stall between them would look like a step back. */
  private Reading ownMachine() {
    while (true) {
      long atMillis = monotonicMillis();
      long shown = machine.wallMillis();
      if (monotonicMillis() == atMillis) {
        return new Reading(shown - atMillis, 0);
      }
    }
  }
}

package io.tidewater.control;

import io.tidewater.control.TimeMessage.Answer;
import io.tidewater.control.TimeMessage.Question;
import io.tidewater.control.TimeVote.Reading;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClusterMap;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks a few peers for their clocks, in numbered rounds, and holds their latest answers. */
final class PeerClocks {
  private static final int PEERS_ASKED_MAX = 4;
  private static final long ROUND_TRIP_MILLIS_MAX = 1_000;
  private static final long ANSWER_LIFE_MILLIS = 3_000;

  /** See {@link TimeMessage.Clocks}. */
  record Heard(
      long round,
      long askedAtMillis,
      long atMillis,
      Reading machine,
      Reading time,
      long gapMillis,
      long resets,
      boolean kept) {}

  private final Platform platform;
  private final Clock machine;
  private final Function<Question, TimeMessage.Ask> asking;
  private final long boot;
  private final Set<Integer> asked = new LinkedHashSet<>();
  private final Map<Integer, Heard> heard = new TreeMap<>();
  private long round;
  private long firstValidRound;
  private long askedAtMillis;

  PeerClocks(Platform platform, Function<Question, TimeMessage.Ask> asking) {
    this.platform = platform;
    this.asking = asking;
    machine = platform.clock();
    boot = platform.random().nextLong();
  }

  /** Prefers live nodes that share a group with this one, and so a connection. */
  void choose(ClusterMap map, boolean keepsEarlier) {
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
    if (!keepsEarlier) {
      asked.clear();
    }
    asked.addAll(chosen);
    heard.keySet().retainAll(asked);
  }

  /** Whether the node is new among those that are asked. */
  boolean add(int node) {
    return asked.add(node);
  }

  void askAll() {
    round++;
    askedAtMillis = machine.monotonicMillis();
    asked.forEach(this::ask);
  }

  /** Asks anew, and no longer goes by earlier answers. */
  void startOver() {
    askAll();
    firstValidRound = round;
  }

  void ask(int node) {
    platform
        .network()
        .send(node, asking.apply(new Question(boot, round, machine.monotonicMillis())));
  }

  long round() {
    return round;
  }

  long millisSinceAsked() {
    return machine.monotonicMillis() - askedAtMillis;
  }

  @Nullable Heard lastOf(int node) {
    return heard.get(node);
  }

  /** Null if the answer is of no use. */
  @Nullable Heard hear(int from, Answer answer) {
    Question question = answer.question();
    long nowMillis = machine.monotonicMillis();
    long tripMillis = nowMillis - question.askedAtMillis();
    Heard before = heard.get(from);
    if (question.boot() != boot
        || !asked.contains(from)
        || tripMillis > ROUND_TRIP_MILLIS_MAX
        || (before != null && before.round() > question.round())) {
      return null;
    }
    long errorMillis = (tripMillis + 1) / 2;
    long readAtMillis = nowMillis - errorMillis;
    TimeMessage.Clocks clocks = answer.clocks();
    var news =
        new Heard(
            question.round(),
            question.askedAtMillis(),
            nowMillis,
            new Reading(clocks.machineMillis() - readAtMillis, errorMillis),
            new Reading(clocks.clusterMillis() - readAtMillis, errorMillis),
            clocks.gapMillis(),
            clocks.resets(),
            clocks.kept());
    heard.put(from, news);
    return news;
  }

  /** One for each peer that has answered lately, even before {@link #startOver}. */
  Stream<Heard> recent() {
    long sinceMillis = machine.monotonicMillis() - ANSWER_LIFE_MILLIS;
    return heard.values().stream().filter(each -> each.atMillis() >= sinceMillis);
  }

  Stream<Heard> valid() {
    return recent().filter(each -> each.round() >= firstValidRound);
  }

  boolean haveAllAnswered() {
    return valid().count() == asked.size();
  }

  /**
   * A vote of these peers and this node. Unless silent peers are awaited, they must not keep two
   * right clocks from outvoting a wrong one.
   */
  TimeVote vote(Reading own, Function<Heard, Reading> clock, boolean awaitsSilent) {
    List<Reading> clocks = valid().map(clock).toList();
    int peers = awaitsSilent ? asked.size() : Math.min(asked.size(), Math.max(2, clocks.size()));
    return new TimeVote(peers + 1, own, clocks.stream());
  }
}

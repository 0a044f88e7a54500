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
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks a few peers for their clocks, in numbered rounds, and holds their latest answers. */
final class PeerClocks {
  private static final int PEERS_ASKED_MAX = 4;
  private static final int ARBITERS_MAX = 31;
  private static final int CHILDREN_PER_PARENT = 32;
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

  /** The same live members at every node: all of them, or an even sample. This may be one. */
  private List<Integer> arbiters = List.of();

  private long round;
  private long firstValidRound;
  private long askedAtMillis;

  PeerClocks(Platform platform, Function<Question, TimeMessage.Ask> asking) {
    this.platform = platform;
    this.asking = asking;
    machine = platform.clock();
    boot = platform.random().nextLong();
  }

  /**
   * One peer is this node's parent in a tree of all live members, so that any difference between
   * two parts of the cluster is seen. For the others it prefers live nodes that share a group with
   * this one, and so a connection.
   */
  void choose(ClusterMap map, boolean keepsEarlier, boolean isDisputed) {
    int self = platform.self();
    List<Integer> live =
        map.members().stream()
            .filter(member -> !member.down())
            .map(ClusterMap.Member::id)
            .sorted()
            .toList();
    int count = Math.min(live.size(), ARBITERS_MAX);
    arbiters = IntStream.range(0, count).mapToObj(i -> live.get(i * live.size() / count)).toList();
    int place = live.indexOf(self);
    int parent = place <= 0 ? self : live.get((place - 1) / CHILDREN_PER_PARENT);
    Set<Integer> partners = new HashSet<>();
    map.groups().stream()
        .filter(group -> group.replicas().contains(self))
        .forEach(group -> partners.addAll(group.replicas()));
    List<Integer> chosen =
        map.members().stream()
            .filter(member -> member.id() != self)
            .sorted(
                Comparator.comparing(ClusterMap.Member::down)
                    .thenComparing(member -> member.id() != parent)
                    .thenComparing(member -> !partners.contains(member.id()))
                    .thenComparingInt(member -> Math.abs(member.id() - self)))
            .limit(PEERS_ASKED_MAX)
            .map(ClusterMap.Member::id)
            .toList();
    if (!keepsEarlier) {
      asked.clear();
    }
    asked.addAll(chosen);
    if (isDisputed) {
      askArbitersToo();
    }
    heard.keySet().retainAll(asked);
  }

  /** From the next round until peers are next chosen. */
  void askArbitersToo() {
    arbiters.stream().filter(node -> node != platform.self()).forEach(asked::add);
  }

  boolean asksArbiters() {
    return arbiters.stream().allMatch(node -> node == platform.self() || asked.contains(node));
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
    return heard.values().stream().filter(this::isRecent);
  }

  Stream<Heard> valid() {
    return heard.values().stream().filter(this::isValid);
  }

  private boolean isRecent(Heard answer) {
    return machine.monotonicMillis() - answer.atMillis() <= ANSWER_LIFE_MILLIS;
  }

  private boolean isValid(Heard answer) {
    return answer.round() >= firstValidRound && isRecent(answer);
  }

  /**
   * The times that decide this node's. Every node must count the same ones, so where the arbiters
   * are a sample only theirs count, unless most of them are out of reach.
   */
  List<Reading> votes(Reading own, Predicate<Heard> counts, Function<Heard, Reading> time) {
    Map<Integer, Reading> all = new TreeMap<>(Map.of(platform.self(), own));
    heard.forEach((node, answer) -> {
      if (isValid(answer) && counts.test(answer)) {
        all.put(node, time.apply(answer));
      }
    });
    boolean isSample = arbiters.size() == ARBITERS_MAX;
    if (isSample && arbiters.stream().filter(all::containsKey).count() > ARBITERS_MAX / 2) {
      all.keySet().retainAll(arbiters);
    }
    return List.copyOf(all.values());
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

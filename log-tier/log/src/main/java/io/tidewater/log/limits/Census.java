package io.tidewater.log.limits;

import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.Hashes;
import io.tidewater.protocol.Horizon;
import io.tidewater.protocol.Horizon.Distant;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.IssuerSearch;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.protocol.message.LimitMessage.Count;
import io.tidewater.protocol.message.LimitMessage.CountLeases;
import io.tidewater.protocol.message.LimitMessage.LeasesCounted;
import io.tidewater.protocol.message.LimitMessage.Raise;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The leases of a queue that were open when an epoch began, until they end. Each shard is asked
 * until it has none left. A silent shard counts as empty once its {@link Horizon} has passed.
 */
final class Census {
  /** No shard is given up on sooner, as its leases would be refused until it has been counted. */
  private static final long SILENCE_MILLIS = IssuerSearch.STAND_IN_MILLIS;

  /** Several times what the nodes' clocks may differ by. */
  private static final long SKEW_MILLIS = 1_000;

  private static final long NEVER = Long.MIN_VALUE / 2;

  /** What is known of one shard. */
  private static final class Answer {
    int leader;
    long term;
    long askedAtMillis = NEVER;
    long awaitedSinceMillis;
    boolean awaited;
    @Nullable Count count;

    /** As earlier epochs left it. */
    Horizon inherited = Horizon.NONE;
  }

  /** An issuer that cannot commit may have been replaced, and must not disturb its successor. */
  private enum Stage {
    NEW,
    AWAITING_COMMIT,
    COUNTING,
    CONFIRMING,
    COMPLETE
  }

  final Epoch epoch;
  private final String queue;
  private final Issuer.Host host;
  private final Platform platform;
  private final Map<Integer, Answer> answers = new TreeMap<>();
  private List<Hashes> gaps = Hashes.gapsBetween(List.of());

  /** What decides which types' leases a shard lists, as of the map with this version. */
  private final Map<String, Boolean> limitedTypes;

  private final Set<String> limitedTenants;

  private long mapVersion;
  private boolean outdated;
  private Stage stage = Stage.NEW;
  private long startedAtMillis;
  private boolean hasMost;
  private boolean anyOwed = true;
  private Raise raise = Raise.NONE;

  /** The latest that most shards have logged. */
  private Raise logged = Raise.NONE;

  /** One that some shard has yet to answer. */
  private @Nullable Epoch review;

  Census(String queue, Epoch epoch, Issuer.Host host, Platform platform) {
    this.queue = queue;
    this.epoch = epoch;
    this.host = host;
    this.platform = platform;
    mapVersion = host.topology().map().version();
    limitedTypes = limitedTypesNow();
    limitedTenants = limitedTenantsNow();
  }

  /** Whether it may lack leases, as the types that are under a concurrency have changed. */
  boolean isOutdated() {
    followMap();
    return outdated;
  }

  /** In a map that it has missed, a limit may have been lifted. */
  void followMap() {
    long version = host.topology().map().version();
    if (version != mapVersion && !outdated) {
      outdated =
          version > mapVersion + 1
              || !limitedTypesNow().equals(limitedTypes)
              || !limitedTenantsNow().equals(limitedTenants);
      mapVersion = version;
    }
  }

  private Set<String> limitedTenantsNow() {
    return host.topology().limitedTenants().withConcurrency(queue);
  }

  /** The queue's own policy stands for all types that have none. */
  private Map<String, Boolean> limitedTypesNow() {
    Topology topology = host.topology();
    boolean byDefault = topology.hasConcurrencyLimit(queue, TypeName.ANY);
    Map<String, Boolean> limited = new HashMap<>(Map.of(TypeName.ANY, byDefault));
    for (TypeName name : topology.map().policies().keySet()) {
      if (name.queue().equals(queue)
          && topology.hasConcurrencyLimit(queue, name.type()) != byDefault) {
        limited.put(name.type(), !byDefault);
      }
    }
    return limited;
  }

  /** Whether every lease of an earlier epoch is counted, is over, or will never be recorded. */
  boolean isComplete() {
    return stage == Stage.COMPLETE;
  }

  /** Returns false if only a new census can tell when some counted leases are over. */
  boolean ask() {
    if (stage == Stage.NEW) {
      stage = Stage.AWAITING_COMMIT;
      host.afterCommit(() -> {
        stage = Stage.COUNTING;
        startedAtMillis = now();
        ask();
      });
    }
    if (stage == Stage.AWAITING_COMMIT || !anyOwed) {
      return true;
    }
    completeIfKnown();
    for (ClusterMap.Shard shard : host.topology().shards()) {
      Answer answer = answers.get(shard.id());
      if (answer == null && !gaps.isEmpty()) {
        answer = new Answer();
        answer.leader = shard.preferredLeader();
        answers.put(shard.id(), answer);
      }
      if (answer == null || !isOwed(answer)) {
        continue;
      }
      if (hasOpen(answer) && answer.awaited && now() - answer.awaitedSinceMillis > SILENCE_MILLIS) {
        return false;
      }
      long waitMillis =
          answer.awaited && answer.term > 0 ? LimitMessage.RESEND_MILLIS : LimitMessage.ASK_MILLIS;
      if (now() - answer.askedAtMillis >= waitMillis) {
        send(answer.awaited ? shard.replicas() : List.of(answer.leader), shard.id(), answer);
      }
    }
    return true;
  }

  /** What the shards that have been counted knew from earlier epochs. */
  List<Horizon> inherited() {
    return answers.values().stream().map(answer -> answer.inherited).toList();
  }

  /** Has the counted shards log a horizon, for their own hashes. */
  void raiseHorizon(long untilMillis, @Nullable List<Distant> distant) {
    // A gap that is about to close would only blur what is known of the lasting ones.
    boolean settled =
        gaps.isEmpty() || (hasMost && now() - startedAtMillis >= LimitMessage.RESEND_MILLIS);
    Raise next = new Raise(untilMillis, gaps, raise.review(), distant);
    if (settled && !next.equals(raise)) {
      raise = next;
      tellShards();
    }
  }

  private void tellShards() {
    anyOwed = true;
    answers.forEach((shard, answer) -> {
      if (answer.count != null && isBehind(answer.count)) {
        send(List.of(answer.leader), shard, answer);
      }
    });
    noteIfLogged();
  }

  /** A review needs every shard's word, but nothing waits for it. */
  boolean mayReview() {
    return isComplete() && gaps.isEmpty() && review == null;
  }

  /** Has each shard lower its own horizon to what its leases need. */
  void review(Epoch number) {
    review = number;
    tellShards();
  }

  /** Their own horizons, once all shards have answered the review. Until then null. */
  @Nullable List<Distant> reviewedNeeds() {
    if (review == null || !counts().allMatch(this::isReviewed)) {
      return null;
    }
    return counts()
        .map(count ->
            new Distant(
                count.hashes(), Objects.requireNonNull(count.reviewed()).allowedUntilMillis()))
        .toList();
  }

  /** Ends the review. */
  void lowerHorizon(long untilMillis, @Nullable List<Distant> distant) {
    logged = new Raise(Math.min(logged.untilMillis(), untilMillis), logged.except(), null, null);
    raise = new Raise(untilMillis, gaps, review, distant);
    review = null;
    tellShards();
  }

  private boolean isReviewed(Count count) {
    return review == null || (count.reviewed() != null && count.reviewed().review().equals(review));
  }

  private boolean isBehind(Count count) {
    return !hasLogged(count) || !isReviewed(count);
  }

  /** Until when most shards know that these hashes may have leases, or 0. */
  long horizonOf(Hashes hashes) {
    return hashes.overlapsAny(logged.except())
        ? 0
        : Math.max(logged.untilMillis(), Distant.endFor(hashes, logged.distant()));
  }

  boolean hasCounted(Hashes hashes) {
    return !hashes.overlapsAny(gaps);
  }

  private void noteIfLogged() {
    if (!logged.equals(raise)
        && Hashes.areMost(counts().filter(this::hasLogged).map(Count::hashes).toList())) {
      logged = raise;
    }
  }

  private boolean hasLogged(Count count) {
    return raise.equals(Raise.NONE) || count.horizon().includes(raise);
  }

  /** Returns false if the shard has changed so that its count no longer means the same. */
  boolean receive(int from, LeasesCounted counted) {
    Answer answer = answers.get(counted.counted());
    if (answer == null || !counted.epoch().equals(epoch) || counted.term() < answer.term) {
      return true;
    }
    Count before = answer.count;
    Count count = counted.count();
    if (count == null) {
      if (before == null && counted.term() > answer.term) {
        answer.term = counted.term();
        send(List.of(from), counted.counted(), answer);
      }
      return before == null || counted.term() == answer.term;
    }
    if (before != null && !before.hashes().equals(count.hashes())) {
      return false;
    }
    answer.leader = from;
    answer.awaited = false;
    // An answer that was overtaken only holds permits back until the next.
    answer.count =
        before != null && before.open().isEmpty()
            ? new Count(count.hashes(), before.open(), count.horizon(), count.reviewed(), null)
            : count;
    if (before == null) {
      answer.inherited = count.horizon();
      // During a split the map may lack the child, and its parent no longer answers for its range.
      List<Hashes> covered = counts().map(Count::hashes).toList();
      gaps = Hashes.gapsBetween(covered);
      hasMost = Hashes.areMost(covered);
      completeIfKnown();
    }
    noteIfLogged();
    anyOwed = !gaps.isEmpty() || answers.values().stream().anyMatch(this::isOwed);
    return true;
  }

  private void completeIfKnown() {
    if (stage == Stage.COUNTING && (gaps.isEmpty() || haveSilentShardsLapsed())) {
      stage = Stage.CONFIRMING;
      // Any later leader of this shard then counts after this one, even where no epoch is stored.
      host.afterCommit(() -> stage = Stage.COMPLETE);
    }
  }

  /** Most shards have left earlier epochs behind, so none of those can raise a horizon again. */
  private boolean haveSilentShardsLapsed() {
    long lapsedMillis = platform.clock().wallMillis() - SKEW_MILLIS;
    return hasMost
        && now() - startedAtMillis >= SILENCE_MILLIS
        && answers.values().stream().allMatch(any -> any.inherited.endIn(gaps) < lapsedMillis);
  }

  /** How many of the leases count against each limit. */
  Map<Limit.Name, Integer> openByLimit() {
    Map<Limit.Name, Integer> open = new HashMap<>();
    if (anyOwed) {
      for (Count count : counts().toList()) {
        count
            .open()
            .forEach((type, leases) -> {
              for (Limit.Name limit : host.topology().limitsOf(queue, type)) {
                open.merge(limit, leases, Integer::sum);
              }
            });
        if (count.openByTenant() != null) {
          count
              .openByTenant()
              .forEach((tenant, leases) ->
                  open.merge(Limit.Name.ofTenant(tenant), leases, Integer::sum));
        }
      }
    }
    return open;
  }

  private boolean isOwed(Answer answer) {
    return answer.count == null ? !gaps.isEmpty() : hasOpen(answer) || isBehind(answer.count);
  }

  private static boolean hasOpen(Answer answer) {
    return answer.count != null && !answer.count.open().isEmpty();
  }

  private void send(List<Integer> nodes, int shard, Answer answer) {
    answer.askedAtMillis = now();
    answer.awaitedSinceMillis = answer.awaited ? answer.awaitedSinceMillis : now();
    answer.awaited = true;
    Raise asked = answer.count == null ? null : raise;
    var request =
        new CountLeases(
            shard, queue, epoch, answer.term, host.topology().map().version(), asked, review);
    nodes.forEach(node -> platform.network().send(node, request));
  }

  private Stream<Count> counts() {
    return answers.values().stream().map(answer -> answer.count).filter(Objects::nonNull);
  }

  private long now() {
    return platform.clock().monotonicMillis();
  }
}

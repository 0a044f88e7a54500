package io.tidewater.log.limits;

import com.dynatrace.hash4j.hashing.Hashing;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.Hashes;
import io.tidewater.protocol.Horizon.Distant;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.SlowStart;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.protocol.message.LimitMessage.Claims;
import io.tidewater.protocol.message.LimitMessage.CountRefused;
import io.tidewater.protocol.message.LimitMessage.HorizonGranted;
import io.tidewater.protocol.message.LimitMessage.HorizonWanted;
import io.tidewater.protocol.message.LimitMessage.LeasesCounted;
import io.tidewater.protocol.message.LimitMessage.Permit;
import io.tidewater.protocol.message.LimitMessage.PermitsGranted;
import io.tidewater.protocol.message.LimitMessage.PermitsWanted;
import io.tidewater.protocol.message.LimitMessage.Quiet;
import io.tidewater.protocol.message.LimitMessage.QuietWanted;
import io.tidewater.protocol.message.LimitMessage.StartsLogged;
import io.tidewater.protocol.message.LimitMessage.Want;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.DoublePredicate;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who holds how much of one queue's limits. For each concurrency, what its holders may run and the
 * leases of the {@link Census} never add up to more. Whatever puts that sum in doubt starts a new
 * epoch, so timeouts here can cost time and nothing else.
 */
final class QueueAccount {
  /** Several of a dispatcher's repeats. */
  private static final long SILENCE_MILLIS = 3 * LimitMessage.RESEND_MILLIS;

  /** Handing a slot to another dispatcher takes two requests, so a turn lasts many. */
  private static final long TURN_MILLIS = 10 * LimitMessage.ASK_MILLIS;

  /** A queue whose jobs come this often needs no count before each. */
  private static final long IDLE_MILLIS = 60_000;

  /** A horizon is raised by this much more than was asked, which serves the other shards too. */
  private static final long HORIZON_STEP_MILLIS = 5_000;

  /** Each is raised by itself. Where more shards have long leases, the common horizon serves. */
  private static final int DISTANT_MAX = 4;

  /** Every shard asks for reviews, and one serves them all. */
  private static final long REVIEW_EVERY_MILLIS = 5_000;

  /** One dispatcher's part of one limit. */
  private record Share(int held, int demand, int starts, boolean lacksStarts) {}

  /** Who else wants a rate's starts. See {@link StartBucket#take}. */
  private record Rivals(int takers, int ahead, long handedOut) {}

  private static final class Holder {
    final long id;
    Map<Limit.Name, Share> shares = new HashMap<>();
    long heardAtMillis;
    @Nullable Epoch epoch;
    @Nullable PermitsGranted answer;

    Holder(long id) {
      this.id = id;
    }
  }

  private final String queue;
  private final Issuer.Host host;
  private final Platform platform;
  private final Function<@Nullable Epoch, Epoch> epochAfter;
  private final DoublePredicate admitsBucket;
  private final Map<Long, Holder> holders = new LinkedHashMap<>();
  private final Map<Limit.Name, StartBucket> buckets = new HashMap<>();

  /** By the node that asked, and its shard. */
  private final Map<List<Integer>, HorizonWanted> horizonsWanted = new LinkedHashMap<>();

  private Census census;
  private SlowRates slowRates;

  /**
   * Null until this issuer may hand out starts, and again once another may have. The last issuer's
   * starts may have used up the second before then.
   */
  private @Nullable Long fullUntilMillis;

  /**
   * When the last issuer was deposed or fell {@link Quiet}, if it was this shard's leader. Any
   * other goes on until counted.
   */
  private @Nullable Long lastIssuerEndMillis;

  /** Since then neither this issuer nor an earlier one has let a dispatcher have a start. */
  private long quietSinceMillis;

  private long horizonMillis;
  private @Nullable List<Distant> distant;
  private long usedAtMillis;

  private boolean reviewWanted;
  private long reviewedAtMillis = Long.MIN_VALUE / 2;
  private @Nullable Epoch lastReview;

  /** The latest horizon that each shard has been given since that review began. */
  private final Map<Hashes, Long> granted = new LinkedHashMap<>();

  /**
   * @param epochAfter makes a new epoch that is later than the given one
   * @param admitsBucket takes room for one more bucket of that rate, if there is any
   */
  QueueAccount(
      String queue,
      Issuer.Host host,
      Platform platform,
      long termStartMillis,
      Function<@Nullable Epoch, Epoch> epochAfter,
      DoublePredicate admitsBucket) {
    this.queue = queue;
    this.host = host;
    this.platform = platform;
    this.epochAfter = epochAfter;
    this.admitsBucket = admitsBucket;
    Epoch last = host.epochOf(queue);
    boolean succeeds = last != null && last.shard() == host.shard() && last.term() < host.term();
    lastIssuerEndMillis = succeeds ? termStartMillis : null;
    quietSinceMillis = platform.clock().monotonicMillis() - IDLE_MILLIS;
    census = new Census(queue, epochAfter.apply(last), host, platform);
    slowRates = new SlowRates(queue, census.epoch, host, platform);
    if (succeeds) {
      askLastIssuer();
    }
  }

  /** Nothing waits for the answer, which takes less time than the census. */
  private void askLastIssuer() {
    ClusterMap.Shard own = host.topology().shard(host.shard());
    if (own != null) {
      var wanted = new QuietWanted(own.id(), queue, host.term() - 1);
      own.replicas().stream()
          .filter(node -> node != platform.self())
          .forEach(node -> platform.network().send(node, wanted));
    }
  }

  void receive(Quiet quiet) {
    // A term in between may have had an issuer too.
    if (lastIssuerEndMillis != null && quiet.term() == host.term() - 1) {
      lastIssuerEndMillis =
          Math.min(lastIssuerEndMillis, platform.clock().wallMillis() - quiet.millis());
    }
  }

  /** Empty while it cannot speak for other issuers. */
  OptionalLong quietSinceMillis() {
    return fullUntilMillis == null ? OptionalLong.empty() : OptionalLong.of(quietSinceMillis);
  }

  /** Null for a request that a later one has overtaken. */
  @Nullable PermitsGranted grant(PermitsWanted wanted, long now) {
    Topology topology = host.topology();
    usedAtMillis = now;
    Holder holder = holders.computeIfAbsent(wanted.holder(), Holder::new);
    holder.heardAtMillis = now;
    PermitsGranted last = holder.answer;
    if (last != null && wanted.number() <= last.number()) {
      return wanted.number() == last.number() ? last : null;
    }
    // One that has been with another issuer has forgotten its leases of this epoch.
    boolean lostTrack =
        census.epoch.equals(wanted.epoch())
            ? wanted.lostTrack()
            : census.epoch.equals(holder.epoch);
    holder.epoch = wanted.epoch();
    if (dropSilentHolders(now) || lostTrack || isOvertaken() || census.isOutdated()) {
      recount();
    }
    if (census.isComplete()) {
      // Even with no rate yet, as a later count finds this issuer's own horizons.
      takeOverRates(platform.clock().wallMillis());
    }
    // What a dispatcher says that it holds of another epoch is in the census.
    boolean current = census.epoch.equals(wanted.epoch());
    holder.shares = new HashMap<>();
    Map<Limit.Name, Integer> inherited = census.openByLimit();
    List<Permit> permits = new ArrayList<>(wanted.wants().size());
    boolean hasConcurrency = false;
    boolean lacksMandate = false;
    boolean awaitsRead = false;
    for (Want want : wanted.wants()) {
      Limit limit = topology.limitOf(queue, want.limit());
      List<Holder> turns = holdersInTurn(want.limit(), now);
      hasConcurrency |= limit.concurrency() > 0;
      lacksMandate |= limit.ratePerSecond() > 0 && !renewMandate();
      holder.shares.put(want.limit(), new Share(0, want.demand(), want.keptStarts(), false));
      int slots = limit.concurrency() - inherited.getOrDefault(want.limit(), 0);
      int runningMax =
          current && census.isComplete() ? slotsFor(holder, want.limit(), slots, turns) : 0;
      int starts = 0;
      Boolean granted = null;
      Claims claims = want.claims();
      double rate = limit.ratePerSecond();
      // A dispatcher whose map says otherwise of the rate gets nothing until they agree.
      boolean issues =
          !lacksMandate && rate > 0 && SlowStart.isNeededFor(limit) == (claims != null);
      if (issues && claims == null) {
        starts = startsFor(holder, want, rate, turns, now);
      } else if (issues && claims != null) {
        long key = SlowStart.keyOf(want.limit());
        awaitsRead |= !slowRates.hear(key, claims);
        if (claims.open()) {
          granted = slowRates.decide(key, rate, claims);
        } else if (want.inUse() && slowRates.isDue(key, rate, claims)) {
          Rivals rivals = rivalsOf(holder, want, turns);
          starts = rivals.ahead() == 0 && rivals.handedOut() == want.keptStarts() ? 1 : 0;
        }
      } else if (claims == null && rate > 0 && buckets.containsKey(want.limit())) {
        // A dispatcher returns a start only once, so that must count during a census too.
        buckets.get(want.limit()).settle(holder.id, want, now);
      }
      if (want.keptStarts() + starts > 0 || claims != null) {
        quietSinceMillis = now;
      }
      int held = current ? Math.max(want.held(), runningMax) : 0;
      holder.shares.put(
          want.limit(), new Share(held, want.demand(), want.keptStarts() + starts, starts == 0));
      permits.add(new Permit(runningMax, starts, granted));
    }
    slowRates.sendIfDue();
    boolean counting =
        lacksMandate || awaitsRead || (hasConcurrency && !(current && census.isComplete()));
    holder.answer =
        new PermitsGranted(queue, holder.id, wanted.number(), census.epoch, counting, permits);
    if (!wanted.wants().isEmpty() && !census.ask()) {
      recount();
    }
    return holder.answer;
  }

  void followMap() {
    census.followMap();
  }

  boolean isOvertaken() {
    return !latestEpoch().equals(census.epoch);
  }

  private Epoch latestEpoch() {
    Epoch own = host.epochOf(queue);
    return own != null && own.compareTo(census.epoch) > 0 ? own : census.epoch;
  }

  /**
   * Whether no other issuer can be handing out starts. One that takes over either counts this
   * shard, which overtakes this account, or waits for this shard's horizon.
   */
  private boolean renewMandate() {
    ClusterMap.Shard own = host.topology().shard(host.shard());
    if (own == null) {
      return false;
    }
    long wallMillis = platform.clock().wallMillis();
    if (horizonMillis < wallMillis + HORIZON_STEP_MILLIS / 2) {
      horizonMillis = wallMillis + HORIZON_STEP_MILLIS;
    }
    census.raiseHorizon(horizonMillis, distant);
    return wallMillis < census.horizonOf(new Hashes(own.firstHash(), own.firstHash()))
        && (census.isComplete() || census.epoch.precedesAnyStandIn());
  }

  void receive(int from, LeasesCounted counted) {
    if (!census.receive(from, counted)) {
      recount();
    }
    advanceReview();
    serveHorizons();
  }

  private void advanceReview() {
    if (reviewWanted && census.mayReview()) {
      reviewWanted = false;
      reviewedAtMillis = platform.clock().monotonicMillis();
      granted.clear();
      lastReview = epochAfter.apply(census.epoch);
      census.review(lastReview);
    }
    List<Distant> needs = census.reviewedNeeds();
    if (needs != null) {
      horizonMillis = platform.clock().wallMillis() + HORIZON_STEP_MILLIS;
      distant = null;
      needs.forEach(need -> cover(need.hashes(), need.untilMillis()));
      granted.forEach(this::cover);
      census.lowerHorizon(horizonMillis, distant);
    }
  }

  /** Puts a horizon for these hashes in the next raise. */
  private void cover(Hashes hashes, long untilMillis) {
    if (untilMillis <= horizonMillis) {
      return;
    }
    long wallMillis = platform.clock().wallMillis();
    List<Distant> others =
        Distant.in(distant)
            .filter(any -> !any.hashes().equals(hashes) && any.untilMillis() > wallMillis)
            .toList();
    if (untilMillis > wallMillis + LimitMessage.FAR_MILLIS && others.size() < DISTANT_MAX) {
      long latestMillis = Math.max(untilMillis, Distant.endFor(hashes, distant));
      distant =
          Distant.merge(
              Stream.concat(others.stream(), Stream.of(new Distant(hashes, latestMillis))));
    } else {
      horizonMillis = untilMillis;
    }
  }

  void receive(StartsLogged logged) {
    slowRates.receive(logged);
  }

  void receive(CountRefused refused) {
    if (refused.epoch().equals(census.epoch)) {
      recountAfter(Collections.max(List.of(census.epoch, refused.latest())));
    }
  }

  void receive(int from, HorizonWanted wanted, long now) {
    usedAtMillis = now;
    boolean asksForReview = wanted.untilMillis() == 0;
    if (asksForReview) {
      reviewWanted |= now - reviewedAtMillis >= REVIEW_EVERY_MILLIS;
      advanceReview();
    } else {
      horizonsWanted.put(List.of(from, wanted.asker()), wanted);
      serveHorizons();
    }
    if ((asksForReview || !horizonsWanted.isEmpty()) && !census.ask()) {
      recount();
    }
  }

  private void serveHorizons() {
    for (var each = horizonsWanted.entrySet().iterator(); each.hasNext(); ) {
      var asked = each.next();
      HorizonWanted wanted = asked.getValue();
      if (census.horizonOf(wanted.hashes()) < wanted.untilMillis()) {
        if (census.hasCounted(wanted.hashes())
            && wanted.untilMillis()
                > Math.max(horizonMillis, Distant.endFor(wanted.hashes(), distant))) {
          cover(wanted.hashes(), wanted.untilMillis() + HORIZON_STEP_MILLIS);
        }
        census.raiseHorizon(horizonMillis, distant);
      }
      // Another shard's long lease is no reason for this one to have a distant horizon.
      long untilMillis =
          Math.min(census.horizonOf(wanted.hashes()), wanted.untilMillis() + HORIZON_STEP_MILLIS);
      if (untilMillis >= wanted.untilMillis()) {
        int node = asked.getKey().getFirst();
        granted.merge(wanted.hashes(), untilMillis, Math::max);
        platform
            .network()
            .send(node, new HorizonGranted(wanted.asker(), queue, untilMillis, asOf()));
        each.remove();
      }
    }
  }

  private @Nullable Epoch asOf() {
    return Epoch.isLater(lastReview, census.epoch) ? lastReview : census.epoch;
  }

  int bucketCount() {
    return buckets.size();
  }

  /** Returns true once there is nothing worth keeping. */
  boolean tidy(long now) {
    buckets.values().removeIf(bucket -> bucket.mayBeForgotten(now));
    slowRates.tidy();
    return buckets.isEmpty() && now - usedAtMillis > IDLE_MILLIS;
  }

  private void recount() {
    recountAfter(latestEpoch());
  }

  private void recountAfter(Epoch latest) {
    if (!latest.equals(census.epoch)) {
      fullUntilMillis = null;
      lastIssuerEndMillis = null;
    }
    census = new Census(queue, epochAfter.apply(latest), host, platform);
    slowRates = new SlowRates(queue, census.epoch, host, platform);
    holders.values().forEach(holder -> holder.shares.clear());
  }

  /** Returns whether any of them may have had jobs running. */
  private boolean dropSilentHolders(long now) {
    boolean held = false;
    for (var each = holders.values().iterator(); each.hasNext(); ) {
      Holder holder = each.next();
      if (now - holder.heardAtMillis > SILENCE_MILLIS) {
        each.remove();
        held |= holder.shares.values().stream().anyMatch(share -> share.held() > 0);
      }
    }
    return held;
  }

  /** The order is drawn afresh for each limit and turn, so it keeps step with nothing. */
  private List<Holder> holdersInTurn(Limit.Name limit, long now) {
    long turn = now / TURN_MILLIS + ((long) limit.name().hashCode() << Integer.SIZE);
    return holders.values().stream()
        .sorted(
            Comparator.comparingLong(each -> Hashing.xxh3_64().hashLongLongToLong(each.id, turn)))
        .toList();
  }

  /** An equal part, or what it asks for if that is less, and an equal part of what is left over. */
  private static int slotsFor(Holder holder, Limit.Name limit, int slots, List<Holder> turns) {
    record Claim(Holder holder, Share share) {}
    List<Claim> claims = new ArrayList<>();
    long free = slots;
    for (Holder each : turns.reversed()) {
      Share share = each.shares.get(limit);
      if (share != null) {
        claims.add(new Claim(each, share));
        free -= share.held();
      }
    }
    // Those that come last get what does not divide evenly.
    claims.sort(Comparator.comparingInt(claim -> claim.share().demand()));
    int left = Math.max(0, slots);
    int part = 0;
    for (int i = 0; i < claims.size(); i++) {
      int given = Math.min(claims.get(i).share().demand(), left / (claims.size() - i));
      left -= given;
      part = claims.get(i).holder() == holder ? given : part;
    }
    return Math.clamp(free, 0, part + left / claims.size());
  }

  /** Until when the last issuer's starts count, or 0. The first call under a mandate decides. */
  private long takeOverRates(long wallMillis) {
    if (fullUntilMillis == null) {
      // No issuer hands out starts past the horizons of most shards.
      boolean wasIssuing =
          census.inherited().stream()
              .anyMatch(any ->
                  any.untilMillis() + LimitMessage.STARTS_LAST_MILLIS_MAX > wallMillis - 1_000);
      long endMillis = lastIssuerEndMillis == null ? wallMillis : lastIssuerEndMillis;
      fullUntilMillis = wasIssuing ? endMillis + StartBucket.SAVINGS_MILLIS : 0;
      long now = platform.clock().monotonicMillis();
      if (wasIssuing) {
        quietSinceMillis = Math.max(quietSinceMillis, now + endMillis - wallMillis);
      }
      long freeAtMillis = now + Math.max(0, fullUntilMillis - wallMillis);
      buckets.values().forEach(bucket -> bucket.emptyUntil(freeAtMillis));
    }
    return fullUntilMillis;
  }

  private int startsFor(Holder holder, Want want, double rate, List<Holder> turns, long now) {
    long wallMillis = platform.clock().wallMillis();
    long freeAtMillis = takeOverRates(wallMillis);
    StartBucket bucket = buckets.get(want.limit());
    if (bucket == null) {
      if (!admitsBucket.test(rate)) {
        return 0;
      }
      long waitMillis = freeAtMillis - wallMillis;
      bucket =
          rate < 1 || freeAtMillis == 0
              ? new StartBucket(1, now)
              : new StartBucket(
                  Math.clamp(rate * -waitMillis / 1_000, 0, 1), now + Math.max(0, waitMillis));
      buckets.put(want.limit(), bucket);
    }
    if (freeAtMillis != 0) {
      bucket.succeed(
          now + freeAtMillis - StartBucket.SAVINGS_MILLIS - wallMillis,
          host.topology().widthOf(queue));
    }
    Rivals rivals = rivalsOf(holder, want, turns);
    // Starts that lie at a dispatcher with no jobs, as after a seat's move, count against the rate.
    boolean takes = want.inUse() && (want.demand() > 0 || rivals.takers() == 1);
    return bucket.take(
        rate,
        holder.id,
        want,
        rivals.handedOut(),
        rivals.ahead(),
        takes ? rivals.takers() : 0,
        now);
  }

  private static Rivals rivalsOf(Holder holder, Want want, List<Holder> turns) {
    boolean waits = want.demand() == Want.ALL;
    int takers = 1;
    int ahead = 0;
    long handedOut = 0;
    boolean passed = false;
    for (Holder each : turns) {
      Share share = each.shares.get(want.limit());
      passed |= each == holder;
      handedOut += share == null ? 0 : share.starts();
      if (each != holder && share != null && share.demand() == Want.ALL) {
        takers++;
        ahead += share.lacksStarts() && !(passed && waits) ? 1 : 0;
      }
    }
    return new Rivals(takers, ahead, handedOut);
  }
}

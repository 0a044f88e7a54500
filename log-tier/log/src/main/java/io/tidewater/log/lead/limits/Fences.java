package io.tidewater.log.lead.limits;

import io.tidewater.log.lead.Policies;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.Fence;
import io.tidewater.platform.Network;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.Hashes;
import io.tidewater.protocol.SlowStart;
import io.tidewater.protocol.message.IssuerSearch;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.protocol.message.LimitMessage.HorizonGranted;
import io.tidewater.protocol.message.LimitMessage.HorizonWanted;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's view of its shard's {@link Fence}s. It asks for later horizons as leases need them.
 */
public final class Fences {
  /** A horizon is asked for this long before it is needed, which outlasts an issuer's failover. */
  private static final long AHEAD_MILLIS = 5_000;

  private static final long TIDY_EVERY_MILLIS = 10_000;

  /** A horizon that has been asked for. */
  private static final class Wish {
    final long sinceMillis;
    long untilMillis;
    long neededAtMillis;
    long askAtMillis;
    List<Runnable> waiting = new ArrayList<>();

    Wish(long now) {
      sinceMillis = now;
      askAtMillis = now;
    }

    void wake() {
      List<Runnable> woken = waiting;
      waiting = new ArrayList<>();
      woken.forEach(Runnable::run);
    }
  }

  private final ShardStore store;
  private final Proposals proposals;
  private final Supplier<Policies> policies;
  private final Clock clock;
  private final Network network;

  /** Those of this term. */
  private final Map<String, Fence> written = new HashMap<>();

  private final Map<String, Wish> wishes = new LinkedHashMap<>();

  /** The latest end that a lease has been allowed since its queue's last review began. */
  private final Map<String, Long> latestEnds = new HashMap<>();

  /** By queue, the last end of the leases that came under a concurrency without a horizon. */
  private final Map<String, Long> uncoveredEnds = new LinkedHashMap<>();

  private long tidiedAtMillis;

  public Fences(
      ShardStore store,
      Proposals proposals,
      Supplier<Policies> policies,
      Clock clock,
      Network network) {
    this.store = store;
    this.proposals = proposals;
    this.policies = policies;
    this.clock = clock;
    this.network = network;
  }

  @Nullable Fence of(String queue) {
    Fence fence = written.get(queue);
    return fence != null ? fence : store.fences().of(queue);
  }

  Fence orFirst(String queue, Epoch epoch) {
    Fence fence = of(queue);
    return fence != null ? fence : Fence.first(queue, epoch, clock.wallMillis());
  }

  Fence entering(String queue, Epoch epoch) {
    return orFirst(queue, epoch).in(epoch, clock.wallMillis());
  }

  /** Logs starts that another cluster allowed. An issuer finds them as it does its own. */
  public void inherit(String queue, List<SlowStart> starts) {
    proposals.setFence(orFirst(queue, Epoch.NONE).adding(starts));
  }

  void put(Fence fence) {
    written.put(fence.queue(), fence);
    proposals.setFence(fence);
  }

  /** Whether a limited lease may be recorded with this end. If not, {@link #await} may follow. */
  boolean allows(String queue, long endMillis) {
    Fence fence = of(queue);
    long allowedMillis = fence == null ? 0 : fence.allowedUntilMillis();
    if (endMillis + AHEAD_MILLIS > allowedMillis) {
      Wish wish = wishes.computeIfAbsent(queue, _ -> new Wish(now()));
      wish.untilMillis = Math.max(wish.untilMillis, endMillis + AHEAD_MILLIS);
      wish.neededAtMillis = now();
      askIfDue(queue, wish);
    }
    if (endMillis <= allowedMillis) {
      latestEnds.merge(queue, endMillis, Math::max);
    }
    return endMillis <= allowedMillis;
  }

  /** Has the horizon raised past a lease that is open already, and so cannot wait for that. */
  void cover(String queue, long endMillis) {
    uncoveredEnds.merge(queue, endMillis, Math::max);
  }

  boolean coversAll() {
    return uncoveredEnds.isEmpty();
  }

  /**
   * Tells until when this shard needs its horizon.
   *
   * @param recorded finds the last end of the leases that have been proposed by then
   */
  void findNeed(String queue, Consumer<LongConsumer> recorded, LongConsumer done) {
    Long latestEnd = latestEnds.remove(queue);
    long inUseMillis =
        Math.max(
            clock.wallMillis() + LimitMessage.FAR_MILLIS,
            latestEnd == null ? 0 : latestEnd + 3 * AHEAD_MILLIS);
    Fence fence = of(queue);
    if (fence == null || fence.allowedUntilMillis() <= inUseMillis) {
      done.accept(Long.MAX_VALUE);
      return;
    }
    recorded.accept(lastEnd -> {
      long meanwhile = latestEnds.getOrDefault(queue, clock.wallMillis());
      done.accept(Math.max(lastEnd, meanwhile) + AHEAD_MILLIS);
    });
  }

  /** Runs the action when the horizon has risen, or in a moment if it has not. */
  void await(String queue, Runnable retry) {
    Objects.requireNonNull(wishes.get(queue)).waiting.add(retry);
  }

  /** Whether the horizon has passed since a lease ended, so that its slot may be another's. */
  boolean hasLapsed(String queue, long endMillis) {
    Fence fence = of(queue);
    return fence != null && endMillis < fence.allowedSinceMillis();
  }

  public void receive(HorizonGranted granted) {
    Fence fence = of(granted.queue());
    Wish wish = wishes.get(granted.queue());
    if (fence != null
        && wish != null
        && !Epoch.isLater(fence.reviewedIn(), granted.asOf())
        && granted.untilMillis() > fence.allowedUntilMillis()) {
      put(fence.allowing(granted.untilMillis(), clock.wallMillis()));
      wishes.remove(granted.queue());
      wish.wake();
    }
  }

  public void tick() {
    uncoveredEnds
        .entrySet()
        .removeIf(
            end -> end.getValue() <= clock.wallMillis() || allows(end.getKey(), end.getValue()));
    if (!wishes.isEmpty()) {
      wishes
          .values()
          .removeIf(wish -> wish.waiting.isEmpty() && now() - wish.neededAtMillis > AHEAD_MILLIS);
      wishes.forEach(this::askIfDue);
    }
    if (now() - tidiedAtMillis >= TIDY_EVERY_MILLIS) {
      tidiedAtMillis = now();
      written.values().removeIf(fence -> fence.mayBeForgotten(clock.wallMillis()));
      latestEnds.values().removeIf(end -> end < clock.wallMillis());
      askForReviews();
    }
  }

  /** An idle queue has no issuer that could think of it. */
  private void askForReviews() {
    for (Fence fence : store.fences().current()) {
      if (fence.horizon().endMillis() > clock.wallMillis() + LimitMessage.FAR_MILLIS) {
        ask(fence.queue(), 0, 0);
      }
    }
  }

  private void askIfDue(String queue, Wish wish) {
    if (now() >= wish.askAtMillis) {
      wish.askAtMillis = now() + LimitMessage.ASK_MILLIS;
      wish.wake();
      ask(queue, wish.untilMillis, now() - wish.sinceMillis);
    }
  }

  private void ask(String queue, long untilMillis, long silentMillis) {
    var range = proposals.range();
    if (range == null) {
      return;
    }
    Fence fence = of(queue);
    var hashes = new Hashes(range.firstHash(), range.lastHash());
    int lastIssuer = fence == null ? 0 : fence.epoch().shard();
    IssuerSearch.shardsToAsk(policies.get().topology(), queue, lastIssuer, silentMillis)
        .forEach((shard, standIn) -> {
          var wanted =
              new HorizonWanted(shard.id(), queue, standIn, store.shard(), hashes, untilMillis);
          shard.replicas().forEach(node -> network.send(node, wanted));
        });
  }

  private long now() {
    return clock.monotonicMillis();
  }
}

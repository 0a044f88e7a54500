package io.tidewater.log.limits;

import io.tidewater.platform.Platform;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.IssuerSearch;
import io.tidewater.protocol.message.LimitMessage.CountRefused;
import io.tidewater.protocol.message.LimitMessage.HorizonWanted;
import io.tidewater.protocol.message.LimitMessage.LeasesCounted;
import io.tidewater.protocol.message.LimitMessage.PermitsGranted;
import io.tidewater.protocol.message.LimitMessage.PermitsWanted;
import io.tidewater.protocol.message.LimitMessage.Quiet;
import io.tidewater.protocol.message.LimitMessage.StartsLogged;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Issues the permits of the queues whose names hash to one shard, for one term, and stands in for
 * silent shards. It keeps nothing on disk: a new issuer learns what runs from the shards' logs.
 */
public final class Issuer {
  private static final long TIDY_EVERY_MILLIS = 1_000;

  /** Long enough for dispatchers to find the other issuer. */
  private static final long YIELD_MILLIS = 2 * IssuerSearch.STAND_IN_MILLIS;

  /** About 30 MB. Past it a further one waits. */
  private static final int BUCKETS_MAX = 100_000;

  /** The shard's leader. */
  public interface Host {
    int shard();

    long term();

    boolean owns(long hash);

    Topology topology();

    /** The epoch in which this shard last counted the queue's leases. */
    @Nullable Epoch epochOf(String queue);

    /** Runs once a majority has followed this leader since the call. */
    void afterCommit(Runnable action);
  }

  private final Host host;
  private final Platform platform;
  private final long startMillis;
  private final Map<String, QueueAccount> accounts = new LinkedHashMap<>();
  private final Set<String> stoodInFor = new HashSet<>();

  /** Queues that another issuer has taken over, with when this one may stand in again. */
  private final Map<String, Long> yieldedUntil = new HashMap<>();

  private int buckets;
  private long epochs;
  private long tidiedAtMillis;

  public Issuer(Host host, Platform platform) {
    this.host = host;
    this.platform = platform;
    startMillis = platform.clock().wallMillis();
  }

  public void receive(int from, PermitsWanted wanted) {
    QueueAccount account = accountFor(wanted.queue(), wanted.standIn());
    PermitsGranted granted = account == null ? null : account.grant(wanted, now());
    if (granted == null) {
      return;
    }
    // The shards make a deposed issuer's concurrency worthless. Nothing does that for its starts,
    // and its epoch must not displace a later one at the dispatcher.
    if (granted.epoch().equals(wanted.epoch())
        && granted.permits().stream().allMatch(permit -> permit.starts() == 0)) {
      platform.network().send(from, granted);
    } else {
      host.afterCommit(() -> platform.network().send(from, granted));
    }
  }

  public void receive(int from, HorizonWanted wanted) {
    QueueAccount account = accountFor(wanted.queue(), wanted.standIn());
    if (account != null) {
      account.receive(from, wanted, now());
    }
  }

  public void receive(int from, LeasesCounted counted) {
    QueueAccount account = openAccountFor(counted.queue());
    if (account != null) {
      account.receive(from, counted);
    }
  }

  public void receive(CountRefused refused) {
    QueueAccount account = openAccountFor(refused.queue());
    if (account != null) {
      account.receive(refused);
    }
  }

  public void receive(StartsLogged logged) {
    QueueAccount account = openAccountFor(logged.queue());
    if (account != null) {
      account.receive(logged);
    }
  }

  public void receive(Quiet quiet) {
    QueueAccount account = openAccountFor(quiet.queue());
    if (account != null) {
      account.receive(quiet);
    }
  }

  /** It must be given no request after this. */
  public StoppedIssuer stop() {
    Map<String, Long> quietSinceMillis = new HashMap<>();
    accounts.forEach((queue, account) ->
        account.quietSinceMillis().ifPresent(millis -> quietSinceMillis.put(queue, millis)));
    return new StoppedIssuer(host.term(), quietSinceMillis, platform);
  }

  /** A stand-in that has been overtaken yields here too, as a new count would hide that it was. */
  private @Nullable QueueAccount openAccountFor(String queue) {
    return accounts.containsKey(queue) ? accountFor(queue, false) : null;
  }

  /** Null if this shard is not the queue's issuer, and is not to become it. */
  private @Nullable QueueAccount accountFor(String queue, boolean standIn) {
    QueueAccount account = accounts.get(queue);
    if (!isHomeOf(queue)) {
      if (account != null && account.isOvertaken()) {
        stoodInFor.remove(queue);
        yieldedUntil.put(queue, now() + YIELD_MILLIS);
      }
      if (standIn && !yieldedUntil.containsKey(queue)) {
        stoodInFor.add(queue);
      }
      if (!stoodInFor.contains(queue)) {
        accounts.remove(queue);
        return null;
      }
    }
    return accounts.computeIfAbsent(
        queue,
        _ ->
            new QueueAccount(
                queue,
                host,
                platform,
                startMillis,
                latest -> epochAfter(queue, latest),
                this::admitsBucket));
  }

  /** Dispatchers keep the types of faster rates, and so bound their number. */
  private boolean admitsBucket(double ratePerSecond) {
    boolean admits = ratePerSecond >= 1 || buckets < BUCKETS_MAX;
    buckets += admits ? 1 : 0;
    return admits;
  }

  private boolean isHomeOf(String queue) {
    return host.owns(JobKey.hashOf(queue));
  }

  public void followMap() {
    accounts.values().forEach(QueueAccount::followMap);
  }

  public void tick() {
    if (now() - tidiedAtMillis >= TIDY_EVERY_MILLIS) {
      tidiedAtMillis = now();
      accounts.values().removeIf(account -> account.tidy(tidiedAtMillis));
      buckets = accounts.values().stream().mapToInt(QueueAccount::bucketCount).sum();
      stoodInFor.retainAll(accounts.keySet());
      yieldedUntil.values().removeIf(until -> until <= tidiedAtMillis);
    }
  }

  private Epoch epochAfter(String queue, @Nullable Epoch latest) {
    Epoch next = new Epoch(host.shard(), host.term(), ++epochs, null).after(latest);
    return isHomeOf(queue) ? next : next.asStandIn();
  }

  private long now() {
    return platform.clock().monotonicMillis();
  }
}

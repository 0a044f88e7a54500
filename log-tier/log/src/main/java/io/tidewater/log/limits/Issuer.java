package io.tidewater.log.limits;

import io.tidewater.platform.Platform;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.LimitMessage.LeasesCounted;
import io.tidewater.protocol.message.LimitMessage.PermitsGranted;
import io.tidewater.protocol.message.LimitMessage.PermitsWanted;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Issues the permits of the queues whose names hash to one shard, for one term. It keeps nothing on
 * disk: a new issuer learns what runs from the shards' records of leases.
 */
public final class Issuer {
  private static final long TIDY_EVERY_MILLIS = 1_000;

  /** The shard's leader. */
  public interface Host {
    int shard();

    long term();

    boolean owns(long hash);

    Topology topology();

    /** Runs once a majority has followed this leader since the call. */
    void afterCommit(Runnable action);
  }

  private final Host host;
  private final Platform platform;
  private final Map<String, QueueAccount> accounts = new LinkedHashMap<>();
  private long epochs;
  private long tidiedAtMillis;

  public Issuer(Host host, Platform platform) {
    this.host = host;
    this.platform = platform;
  }

  public void receive(int from, PermitsWanted wanted) {
    if (!host.owns(JobKey.hashOf(wanted.queue()))) {
      accounts.remove(wanted.queue());
      return;
    }
    QueueAccount account =
        accounts.computeIfAbsent(
            wanted.queue(), queue -> new QueueAccount(queue, platform.network(), this::nextEpoch));
    PermitsGranted granted = account.grant(wanted, host.topology(), now());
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

  public void receive(int from, LeasesCounted counted) {
    QueueAccount account = accounts.get(counted.queue());
    if (account != null) {
      account.receive(from, counted, host.topology(), now(), host::afterCommit);
    }
  }

  public void tick() {
    if (!accounts.isEmpty() && now() - tidiedAtMillis >= TIDY_EVERY_MILLIS) {
      tidiedAtMillis = now();
      accounts.values().removeIf(account -> account.tidy(tidiedAtMillis));
    }
  }

  private Epoch nextEpoch() {
    return new Epoch(host.shard(), host.term(), ++epochs);
  }

  private long now() {
    return platform.clock().monotonicMillis();
  }
}

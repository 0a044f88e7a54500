package io.tidewater.log.limits;

import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.Hashes;
import io.tidewater.protocol.SlowStart;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.protocol.message.LimitMessage.Claims;
import io.tidewater.protocol.message.LimitMessage.LogStarts;
import io.tidewater.protocol.message.LimitMessage.StartsLogged;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The last starts of a queue's slow rates, for one epoch. Each is read from most shards when it is
 * first needed, and written to most. A shard takes part only in its own epoch, so a read finds
 * every start that an earlier issuer has allowed or ever will.
 */
final class SlowRates {
  /** A dispatcher may act on an answer for this long. */
  private static final long USED_WITHIN_MILLIS = LimitMessage.STARTS_LAST_MILLIS_MAX;

  /** A start is logged for so much later, which leaves time to log it and say so. */
  private static final long AHEAD_MILLIS = USED_WITHIN_MILLIS + 1_500;

  /** The shards know all that is forgotten here, but for that a start came sooner than logged. */
  private static final long IDLE_MILLIS = 60_000;

  private static final class Rate {
    /** What most shards are to log. At first it is only a read. */
    SlowStart wanted;

    /** The last starts that may have been used. Shards can differ. */
    List<SlowStart> last = List.of();

    long latestMillis;
    long neededAtMillis;
    boolean isRead;
    boolean isLogged;
    boolean lacksRoom;

    Rate(long limit) {
      wanted = SlowStart.none(limit);
    }
  }

  private final String queue;
  private final Epoch epoch;
  private final Issuer.Host host;
  private final Platform platform;
  private final Map<Long, Rate> rates = new HashMap<>();
  private final SequencedSet<Rate> unsent = new LinkedHashSet<>();

  /** What has been sent, and by shard the answers so far. One batch is open at a time. */
  private List<SlowStart> batch = List.of();

  private final Map<Integer, StartsLogged> answers = new TreeMap<>();
  private long batches;
  private long sentAtMillis;

  SlowRates(String queue, Epoch epoch, Issuer.Host host, Platform platform) {
    this.queue = queue;
    this.epoch = epoch;
    this.host = host;
    this.platform = platform;
  }

  /** Takes a dispatcher's word on its starts. False while the limit's last start is unknown. */
  boolean hear(long limit, Claims claims) {
    Rate rate = rates.computeIfAbsent(limit, _ -> toRead(new Rate(limit)));
    rate.neededAtMillis = now();
    if (!rate.isRead) {
      return false;
    }
    boolean anyUnused = rate.last.stream().anyMatch(start -> claims.wasUnused(start.claim()));
    rate.last =
        rate.last.stream()
            .filter(start -> !claims.wasUnused(start.claim()))
            .map(start -> asToldBy(claims, start))
            .toList();
    if (anyUnused && rate.last.isEmpty()) {
      write(rate, 0, 0);
    }
    return true;
  }

  /** An open claim's job has yet to start, and that of a used one has started by now. */
  private SlowStart asToldBy(Claims claims, SlowStart start) {
    long atMillis = start.atMillis();
    if (start.claim() == claims.next()) {
      atMillis = Math.max(atMillis, wallMillis() + LimitMessage.RESEND_MILLIS);
    } else if (start.claim() == claims.lastUsed()) {
      atMillis = Math.min(atMillis, wallMillis());
    }
    return new SlowStart(start.limit(), atMillis, start.untilMillis(), start.claim());
  }

  /** Whether the rate allows a start now. An earlier issuer may have logged this very claim. */
  boolean isDue(long limit, double perSecond, Claims claims) {
    Rate rate = rates.get(limit);
    long sinceMillis = wallMillis() - intervalMillis(perSecond);
    return rate != null
        && rate.isRead
        && !rate.lacksRoom
        && rate.last.stream()
            .allMatch(start -> start.claim() == claims.next() || start.atMillis() <= sinceMillis);
  }

  /** Whether the open claim's job may start; null until most shards have logged that. */
  @Nullable Boolean decide(long limit, double perSecond, Claims claims) {
    Rate rate = rates.get(limit);
    if (rate == null || !rate.isRead) {
      return null;
    }
    if (rate.wanted.claim() == claims.next()) {
      if (!rate.isLogged) {
        return null;
      }
      if (rate.wanted.atMillis() >= wallMillis() + USED_WITHIN_MILLIS) {
        return true;
      }
    }
    if (!isDue(limit, perSecond, claims)) {
      return false;
    }
    write(rate, intervalMillis(perSecond), claims.next());
    rate.last = List.of(rate.wanted);
    return null;
  }

  private void write(Rate rate, long intervalMillis, long claim) {
    long atMillis = Math.max(wallMillis() + AHEAD_MILLIS, rate.latestMillis + 1);
    rate.latestMillis = atMillis;
    rate.wanted = new SlowStart(rate.wanted.limit(), atMillis, atMillis + intervalMillis, claim);
    rate.isLogged = false;
    // A worker waits for it, which is not so for a read.
    unsent.addFirst(rate);
  }

  private Rate toRead(Rate rate) {
    unsent.add(rate);
    return rate;
  }

  void sendIfDue() {
    if (batch.isEmpty() && !unsent.isEmpty()) {
      List<Rate> next = unsent.stream().limit(SlowStart.BATCH_MAX).toList();
      next.forEach(unsent::remove);
      batch = next.stream().map(rate -> rate.wanted).toList();
      batches++;
    } else if (batch.isEmpty() || now() - sentAtMillis < LimitMessage.ASK_MILLIS) {
      return;
    }
    sentAtMillis = now();
    for (ClusterMap.Shard shard : host.topology().shards()) {
      if (!answers.containsKey(shard.id())) {
        var request = new LogStarts(shard.id(), queue, epoch, batches, batch);
        shard.replicas().forEach(node -> platform.network().send(node, request));
      }
    }
  }

  void receive(StartsLogged answer) {
    if (batch.isEmpty() || !answer.epoch().equals(epoch) || answer.number() != batches) {
      return;
    }
    answers.put(answer.logger(), answer);
    if (Hashes.areMost(answers.values().stream().map(StartsLogged::hashes).toList())) {
      for (int i = 0; i < batch.size(); i++) {
        settle(i);
      }
      batch = List.of();
      answers.clear();
      sendIfDue();
    }
  }

  private void settle(int place) {
    SlowStart sent = batch.get(place);
    Rate rate = rates.get(sent.limit());
    if (rate == null || !rate.wanted.equals(sent)) {
      return;
    }
    List<SlowStart> found = new ArrayList<>();
    boolean lacksRoom = false;
    for (StartsLogged answer : answers.values()) {
      SlowStart start = answer.last().get(place);
      found.add(start);
      rate.latestMillis = Math.max(rate.latestMillis, start.atMillis());
      lacksRoom |= answer.full() && start.atMillis() == 0;
    }
    if (rate.isRead) {
      // A shard that has a later time keeps it. The claim then lapses, and the next is later still.
      rate.isLogged = found.stream().allMatch(sent::equals);
    } else {
      rate.isRead = true;
      rate.lacksRoom = lacksRoom;
      rate.last = found.stream().filter(start -> start.claim() != 0).distinct().toList();
    }
  }

  /** One for which there was no room is read again when it is next needed. */
  void tidy() {
    rates.values().removeIf(rate -> rate.lacksRoom || now() - rate.neededAtMillis > IDLE_MILLIS);
    sendIfDue();
  }

  private static long intervalMillis(double perSecond) {
    return (long) Math.min(Math.ceil(1_000 / perSecond), 1e15);
  }

  private long wallMillis() {
    return platform.clock().wallMillis();
  }

  private long now() {
    return platform.clock().monotonicMillis();
  }
}

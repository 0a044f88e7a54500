package io.tidewater.gateway.http;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/** What a server holds and has answered. Thread-safe. */
public final class HttpTraffic {

  final AtomicLong unsentBytes = new AtomicLong();
  final AtomicInteger connections = new AtomicInteger();

  private final Map<Route.Kind, BodyBudget> budgets = new EnumMap<>(Route.Kind.class);
  private final Map<Integer, LongAdder> replies = new ConcurrentHashMap<>();

  HttpTraffic(long bufferBytes) {
    for (Route.Kind kind : Route.Kind.values()) {
      budgets.put(kind, new BodyBudget(kind == Route.Kind.ENQUEUE ? bufferBytes : bufferBytes / 2));
    }
  }

  public int connections() {
    return connections.get();
  }

  public long bufferedBytes() {
    return budgets.values().stream().mapToLong(BodyBudget::usedBytes).sum() + unsentBytes.get();
  }

  public Map<Integer, Long> repliesByStatus() {
    return replies.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().sum()));
  }

  BodyBudget.Claim newClaim(Route.Kind kind) {
    return requireNonNull(budgets.get(kind)).new Claim();
  }

  void countReply(int status) {
    replies.computeIfAbsent(status, _ -> new LongAdder()).increment();
  }
}

package io.tidewater.gateway.http;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/** What a server holds and has answered. Thread-safe. */
public final class HttpTraffic {
  final BodyBudget enqueueBodies;
  final BodyBudget otherBodies;
  final AtomicLong unsentBytes = new AtomicLong();
  final AtomicInteger connections = new AtomicInteger();

  private final Map<Integer, LongAdder> replies = new ConcurrentHashMap<>();

  HttpTraffic(long bufferBytes) {
    enqueueBodies = new BodyBudget(bufferBytes);
    otherBodies = new BodyBudget(bufferBytes);
  }

  public int connections() {
    return connections.get();
  }

  public long bufferedBytes() {
    return enqueueBodies.usedBytes() + otherBodies.usedBytes() + unsentBytes.get();
  }

  public Map<Integer, Long> repliesByStatus() {
    return replies.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().sum()));
  }

  void countReply(int status) {
    replies.computeIfAbsent(status, _ -> new LongAdder()).increment();
  }
}

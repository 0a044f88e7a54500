package io.tidewater.protocol.access;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** A named secret, and for each right the queues that it has it on. */
public record Token(String name, String secret, Map<Right, Set<String>> grants) {
  public static final String EVERY_QUEUE = "*";

  public boolean allows(Right right, String queue) {
    Set<String> queues = queuesOf(right);
    return queues.contains(EVERY_QUEUE) || queues.contains(queue);
  }

  public boolean allowsAnything(String queue) {
    return grants.keySet().stream().anyMatch(right -> allows(right, queue));
  }

  public boolean seesJobsOf(String queue) {
    return allows(Right.ADMIN, queue) || allows(Right.INSPECT, queue);
  }

  /** In order. */
  public List<String> queuesSeen() {
    return Stream.of(Right.ADMIN, Right.INSPECT)
        .flatMap(right -> queuesOf(right).stream())
        .distinct()
        .sorted()
        .toList();
  }

  public Set<String> queuesOf(Right right) {
    return grants.getOrDefault(right, Set.of());
  }

  /** Leaves out the secret. */
  @Override
  public String toString() {
    return "token " + name;
  }
}

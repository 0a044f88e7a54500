package io.tidewater.protocol.access;

import java.util.Map;
import java.util.Set;

/** A named secret, and for each right the queues that it has it on. */
public record Token(String name, String secret, Map<Right, Set<String>> grants) {
  public static final String EVERY_QUEUE = "*";

  public boolean allows(Right right, String queue) {
    Set<String> queues = queuesOf(right);
    return queues.contains(EVERY_QUEUE) || queues.contains(queue);
  }

  public boolean allowsAnything(String queue) {
    return allows(Right.PRODUCE, queue)
        || allows(Right.WORK, queue)
        || allows(Right.ADMIN, queue)
        || allows(Right.READ, queue);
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

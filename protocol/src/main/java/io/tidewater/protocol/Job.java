package io.tidewater.protocol;

import java.util.Map;

/** A saved job, which never changes. {@code dueAtMillis} is when it first fell or falls due. */
public record Job(
    String id,
    String queue,
    String type,
    long enqueuedAtMillis,
    long dueAtMillis,
    Map<String, String> headers,
    byte[] payload) {

  /** What the job counts for against credit and memory bounds, bookkeeping included. */
  public int weightBytes() {
    int chars = id.length() + queue.length() + type.length();
    for (Map.Entry<String, String> header : headers.entrySet()) {
      chars += 64 + header.getKey().length() + header.getValue().length();
    }
    return 256 + 2 * chars + payload.length;
  }
}

package io.tidewater.protocol;

import java.util.Map;

/**
 * A job as a producer submits it. It falls due at the later of {@code delayMillis} after its
 * arrival and {@code dueAtMillis}; zero leaves either out.
 *
 * @param plainBytes as in {@link Job}
 */
public record NewJob(
    String id,
    String queue,
    String type,
    long delayMillis,
    long dueAtMillis,
    Map<String, String> headers,
    byte[] payload,
    int plainBytes) {
  /** A job whose payload is not compressed. */
  public NewJob(
      String id,
      String queue,
      String type,
      long delayMillis,
      long dueAtMillis,
      Map<String, String> headers,
      byte[] payload) {
    this(id, queue, type, delayMillis, dueAtMillis, headers, payload, 0);
  }

  public NewJob withId(String newId) {
    return new NewJob(newId, queue, type, delayMillis, dueAtMillis, headers, payload, plainBytes);
  }
}

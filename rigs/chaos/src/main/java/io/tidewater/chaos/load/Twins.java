package io.tidewater.chaos.load;

import org.jspecify.annotations.Nullable;

/** IDs that several queues use at once. A history names each as {@code QUEUE:twin-N}. */
final class Twins {
  static final String PREFIX = "twin-";

  private Twins() {}

  static String recorded(String queue, String sent) {
    return sent.startsWith(PREFIX) ? queue + ":" + sent : sent;
  }

  static String sent(String recorded) {
    return recorded.substring(recorded.indexOf(":" + PREFIX) + 1);
  }

  /** Null for any other ID, which is then looked for in every queue. */
  static @Nullable String queue(String recorded) {
    int end = recorded.indexOf(":" + PREFIX);
    return end < 0 ? null : recorded.substring(0, end);
  }
}

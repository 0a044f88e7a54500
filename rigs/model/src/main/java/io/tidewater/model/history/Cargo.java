package io.tidewater.model.history;

import java.util.Map;

/** A job's headers follow from its payload, so the rules need only follow the payload. */
public final class Cargo {
  private static final String PADDED = "+";

  private Cargo() {}

  /** That of a step, with so much padding in it and in its headers. */
  public static String payload(int step, int bytes, int headerBytes) {
    return "p" + step + ".".repeat(bytes) + (headerBytes == 0 ? "" : PADDED + headerBytes);
  }

  public static Map<String, String> headersOf(String payload) {
    String sum = Integer.toString(payload.hashCode());
    int at = payload.indexOf(PADDED);
    return at < 0
        ? Map.of("sum", sum)
        : Map.of("sum", sum + ".".repeat(Integer.parseInt(payload.substring(at + 1))));
  }

  /** The payload, or one that no step sent if it came without its headers. */
  public static String checked(String payload, Map<String, String> headers) {
    return headers.entrySet().containsAll(headersOf(payload).entrySet())
        ? payload
        : payload + headers;
  }
}

package io.tidewater.gateway.cluster;

import io.tidewater.gateway.http.Request;
import java.util.Map;
import java.util.regex.Pattern;

/** Carries W3C trace context from a request's headers to its jobs. */
public final class Tracing {
  private static final Pattern TRACEPARENT =
      Pattern.compile("[0-9a-f]{2}-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}(-\\p{Graph}{0,200})?");
  private static final int TRACESTATE_CHARS_MAX = 512;

  private Tracing() {}

  /** A malformed trace context is dropped, as its standard asks. */
  public static Map<String, String> headersOf(Request request) {
    String parent = request.header("traceparent");
    // A batch that gathers many callers' jobs is in the trace of one of them at most.
    boolean isGathered = "per-job".equals(request.header("tidewater-trace"));
    if (parent == null || isGathered || !TRACEPARENT.matcher(parent).matches()) {
      return Map.of();
    }
    String state = request.header("tracestate");
    return state == null || state.length() > TRACESTATE_CHARS_MAX
        ? Map.of("traceparent", parent)
        : Map.of("traceparent", parent, "tracestate", state);
  }
}

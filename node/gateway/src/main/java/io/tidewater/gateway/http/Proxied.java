package io.tidewater.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads what a proxy passes on of the URL that its caller used, and what it asks for itself. */
final class Proxied {
  private static final Pattern WHOLE_URL =
      Pattern.compile("(?i)https?://([^/?#@]+)(?:/|(?=\\?)|$)");

  // Each proxy adds an element, so the first is the caller's.
  private static final Pattern FORWARDED = Pattern.compile("(?i)(?:[^,]*;)? ?proto=\"?(https?)\\b");
  private static final Pattern FORWARDED_PROTO = Pattern.compile("(?i)(https?)\\b");

  private Proxied() {}

  /** Splits a target that is a whole URL into a path and {@code Host} (RFC 9112, 3.2.2). */
  static void toOriginForm(HttpRequest head) {
    if (head.uri().startsWith("/")) {
      return;
    }
    Matcher url = WHOLE_URL.matcher(head.uri());
    if (url.lookingAt()) {
      head.headers().set(HttpHeaderNames.HOST, url.group(1));
      head.setUri("/" + head.uri().substring(url.end()));
    }
  }

  /** Null if no proxy has said. Any caller can claim it, so it must grant nothing. */
  static @Nullable String schemeOf(HttpRequest head) {
    return Stream.of(
            FORWARDED_PROTO.matcher(head.headers().get("x-forwarded-proto", "")),
            FORWARDED.matcher(head.headers().get("forwarded", "")))
        .filter(Matcher::lookingAt)
        .map(said -> said.group(1).toLowerCase(Locale.ROOT))
        .findFirst()
        .orElse(null);
  }

  /** nginx counts a POST against a node only if it gets no reply, so it asks for none. */
  static boolean asksForNoReplyIfCutOff(HttpRequest head) {
    return head.headers().contains("tidewater-if-cut-off", "close", true);
  }
}

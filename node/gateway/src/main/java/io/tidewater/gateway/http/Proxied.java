package io.tidewater.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads what a proxy passes on of the URL that its caller used. */
final class Proxied {
  private static final Pattern WHOLE_URL =
      Pattern.compile("(?i)https?://([^/?#@]+)(?:/|(?=\\?)|$)");

  // Each proxy adds an element, so the first is the caller's.
  private static final Pattern FORWARDED = Pattern.compile("(?i)(?:[^,]*;)? ?proto=\"?https\\b");
  private static final Pattern FORWARDED_PROTO = Pattern.compile("(?i)https\\b");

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

  /** Any caller can claim this, so it must grant nothing. */
  static boolean claimsTls(HttpRequest head) {
    return FORWARDED_PROTO.matcher(head.headers().get("x-forwarded-proto", "")).lookingAt()
        || FORWARDED.matcher(head.headers().get("forwarded", "")).lookingAt();
  }
}

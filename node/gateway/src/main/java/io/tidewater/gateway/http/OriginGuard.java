package io.tidewater.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.NetUtil;

/**
 * Keeps web pages of other origins from using a node through their visitors' browsers. Programs
 * send neither {@code Origin} nor {@code Sec-Fetch-Site}, so they need nothing special.
 */
public final class OriginGuard {
  private final boolean anyHostName;

  /**
   * A page can point its own host name at 127.0.0.1 and so become the same origin. A node that
   * trusts whoever reaches it on loopback therefore answers to no name but {@code localhost}.
   */
  public OriginGuard(boolean anyHostName) {
    this.anyHostName = anyHostName;
  }

  public void check(HttpRequest head) {
    HttpHeaders headers = head.headers();
    String host = headers.get(HttpHeaderNames.HOST);
    if (host != null && !anyHostName && !isLocalOrNumeric(host)) {
      throw refusal("this node has no tokens, so Host must be localhost or an IP address");
    }
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    String site = headers.get("sec-fetch-site");
    // A browser's own word needs no Host, which a proxy may have changed.
    if (origin != null
        && !"same-origin".equals(site)
        && !origin.equalsIgnoreCase("http://" + host)
        && !origin.equalsIgnoreCase("https://" + host)) {
      throw refusal("a request from a web page of another Origin than Host is not allowed");
    }
    if (site != null
        && !site.equals("same-origin")
        && !site.equals("none")
        && !followsLinkToDashboard(head)) {
      throw refusal("a request from another site is not allowed (Sec-Fetch-Site)");
    }
  }

  private static boolean followsLinkToDashboard(HttpRequest head) {
    return head.method().equals(HttpMethod.GET)
        && PercentCoding.pathOf(head.uri()).equals("/")
        && "document".equals(head.headers().get("sec-fetch-dest"));
  }

  private static boolean isLocalOrNumeric(String host) {
    int colon = host.lastIndexOf(':');
    String name = colon > host.lastIndexOf(']') ? host.substring(0, colon) : host;
    return NetUtil.isValidIpV4Address(name)
        || name.equalsIgnoreCase("localhost")
        || NetUtil.isValidIpV6Address(name);
  }

  private static HttpError refusal(String message) {
    return new HttpError(403, "cross_origin", message);
  }
}

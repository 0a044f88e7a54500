package io.tidewater.gateway;

import static java.util.Objects.requireNonNull;

import io.tidewater.gateway.http.Response;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The files that anyone may fetch: the dashboard and the OpenAPI file. None holds any data. */
final class Pages {
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";
  private static final List<String> SCRIPTS =
      List.of(
          "aim",
          "api",
          "causes",
          "chart",
          "charts",
          "cluster",
          "dead",
          "dom",
          "format",
          "incidents",
          "job",
          "level",
          "limits",
          "listings",
          "main",
          "past",
          "summary",
          "tenants",
          "timeline",
          "trends",
          "types");

  private Pages() {}

  /** By path. */
  static Map<String, Response> load() throws IOException {
    Map<String, Response> pages = new HashMap<>();
    pages.put("/", load("index.html", "text/html"));
    pages.put("/openapi.yaml", load("openapi.yaml", "application/yaml"));
    pages.put("/assets/dashboard.css", load("dashboard.css", "text/css"));
    pages.put("/assets/logo.svg", load("logo.svg", "image/svg+xml"));
    for (String script : SCRIPTS) {
      pages.put("/assets/" + script + ".js", load(script + ".js", "text/javascript"));
    }
    return pages;
  }

  private static Response load(String name, String contentType) throws IOException {
    try (InputStream in = requireNonNull(Pages.class.getResourceAsStream("web/" + name), name)) {
      return Response.of(contentType + "; charset=utf-8", in.readAllBytes())
          .with("content-security-policy", POLICY)
          .with("referrer-policy", "no-referrer")
          .with("cache-control", "no-cache");
    }
  }
}

package io.tidewater.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OriginGuardTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "POST /v1/jobs host=127.0.0.1:7000",
        "POST /v1/jobs host=[::1]:7000",
        "POST /v1/jobs host=localhost:7000 origin=http://localhost:7000 sec-fetch-site=same-origin",
        "PUT /v1/policies/q/t host=localhost origin=https://q.example sec-fetch-site=same-origin",
        "GET /?x=1 host=localhost sec-fetch-site=cross-site sec-fetch-dest=document",
        "GET / host=localhost sec-fetch-site=cross-site sec-fetch-dest=document"
      })
  void programsAndTheDashboardPass(String request) {
    assertThatCode(() -> new OriginGuard(false).check(parse(request))).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "POST /v1/jobs host=localhost:7000 origin=http://localhost:8000",
        "POST /v1/jobs host=localhost:7000 origin=null",
        "GET /v1/dead host=localhost:7000 sec-fetch-site=same-site",
        "GET / host=localhost sec-fetch-site=cross-site sec-fetch-dest=iframe",
        "POST /v1/jobs host=rebound.example:7000 origin=http://rebound.example:7000",
        "POST /v1/jobs host=rebound.example origin=http://rebound.example sec-fetch-site=same-origin",
        "GET /v1/dead host=127.0.0.1.rebound.example"
      })
  void pagesOfOtherOriginsAreRefused(String request) {
    assertThatThrownBy(() -> new OriginGuard(false).check(parse(request)))
        .isInstanceOfSatisfying(HttpError.class, e -> assertThat(e.status()).isEqualTo(403));
  }

  private static HttpRequest parse(String request) {
    String[] words = request.split(" ", -1);
    HttpRequest head =
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.valueOf(words[0]), words[1]);
    Stream.of(words)
        .skip(2)
        .map(header -> header.split("=", 2))
        .forEach(header -> head.headers().add(header[0], header[1]));
    return head;
  }
}

package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.node.ObjectNode;

/** What clients that are generated from the OpenAPI file send, though that file does not say so. */
@ExtendWith(SharedCluster.class)
class GeneratedClientsTest {
  private final Api api;
  private final String url;

  GeneratedClientsTest(LocalCluster cluster) {
    api = new Api(cluster);
    url = cluster.nodes().getFirst().http();
  }

  @ParameterizedTest
  @CsvSource({"1, true", "0, false", "True, true", "False, false"})
  void aFlagMayBeWrittenAsTheLanguagePrintsIt(String text, boolean meant) {
    assertThat(api.get("/v1/stats?types=" + text).ok().has("types")).isEqualTo(meant);
  }

  @Test
  void anEmptyArrayStandsForAnEmptyObject() throws Exception {
    String job = "{'jobs':[{'headers':%s,'id':'php','queue':'php','type':'t'}]}".replace('\'', '"');
    assertThat(unchecked("POST", "/v1/jobs", job.formatted("[1]")).error(400))
        .isEqualTo("jobs[0].headers must be an object");
    assertThat(unchecked("POST", "/v1/jobs", job.formatted("[]")).statuses()).containsOnly("saved");
    assertThat(api.report(api.lease("php", 1).getFirst(), "complete", "")).isEqualTo("ok");
    assertThat(unchecked("PUT", "/v1/policies/php/t", "[]").ok().get("own")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          /v1/limits/echo    | {'concurrency':3}
          /v1/schedules/echo | {'cron':'0 8 29 2 *','job':{'type':'t','headers':{'a':'b'}}}
          /v1/schedules/echo | {'every_ms':300000000000,'job':{'type':'t','payload_base64':'/wA='}}
          """)
  void whatWasReadCanBeSentBack(String path, String definition) throws Exception {
    var read = (ObjectNode) api.call("PUT", path, definition).ok();
    var again = (ObjectNode) unchecked("PUT", path, read.toString()).ok();
    api.send("DELETE", path, "").ok();
    read.remove("next_at_ms");
    again.remove("next_at_ms");
    assertThat(again).isEqualTo(read);
  }

  private Api.Reply unchecked(String method, String path, String body) throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      var request =
          HttpRequest.newBuilder(URI.create(url + path))
              .method(method, HttpRequest.BodyPublishers.ofString(body));
      var reply = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
      return new Api.Reply(reply.statusCode(), reply.body());
    }
  }
}

package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Each input does what it says, or gets an error that names it. */
@ExtendWith(SharedCluster.class)
class HttpMisreadingTest {
  private final Api api;
  private final String queue = UUID.randomUUID().toString();

  HttpMisreadingTest(LocalCluster cluster) {
    api = new Api(cluster);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          POST | /v1/jobs               | {'jobs':[{'type':'t','due_at_ms':1800000000000000}]} | microseconds
          POST | /v1/jobs               | {'jobs':[{'type':'t','due_at_ms':1800000000}]}       | seconds
          POST | /v1/jobs               | {'jobs':[{'type':'t','due_at_ms':90000000000000}]}   | ten years
          POST | /v1/jobs               | {'jobs':[{'type':'t','headers':{'h':'\\ud83d'}}]}    | headers
          POST | /v1/leases             | {'types':[]}                                         | types
          POST | /v1/leases             | {'types':['search.*']}                               | patterns
          PUT  | /v1/policies/q/search.* | {'paused':true}                                     | patterns
          PUT  | /v1/policies/q/t       | {'labels':{'l':'\\ud83d'}}                           | labels
          POST | /v1/purge              | {'queue':'q','from_ms':1800000000}                   | from_ms
          POST | /v1/purge              | {'queue':'q','to_ms':1800000000000000}               | to_ms
          GET  | /v1/dead?to_ms=1800000000 | ``                                                | to_ms
          """)
  void aRequestThatWouldDoSomethingElseIsRefused(
      String method, String path, String body, String cause) {
    assertThat(api.call(method, path, body).error(400)).contains(cause);
  }

  @Test
  void aTypeThatReallyHasTheNameOfAPatternCanBePausedByItself() {
    api.enqueue(queue, "search.*", 1);
    api.enqueue(queue, "search.index", 1);

    api.call("PUT", "/v1/policies/" + queue + "/search.*", "{'paused':true}").ok();

    assertThat(api.post("/v1/leases", "{'queue':%s,'max':2}", queue).ok().get("jobs"))
        .map(job -> job.get("type").asString())
        .containsExactly("search.index");
  }

  @Test
  void aFieldOfAnotherActionLeavesTheLeaseAsItWas() {
    api.enqueue(queue, "t", 1);
    JsonNode job = api.lease(queue, 1).getFirst();
    assertThat(api.report(job, "complete", ",'error':'boom'")).isEqualTo("invalid");
    assertThat(api.report(job, "extend", ",'retry_in_ms':5")).isEqualTo("invalid");
    assertThat(api.report(job, "fail", ",'lease_ms':5")).isEqualTo("invalid");
    assertThat(api.report(job, "fail", ",'permanent':true,'retry_in_ms':5")).isEqualTo("invalid");
    assertThat(api.report(job, "release", ",'permanent':true")).isEqualTo("invalid");
    assertThat(api.report(job, "extend", "")).isEqualTo("ok");
    assertThat(api.report(job, "complete", ",'error':'','permanent':false")).isEqualTo("ok");
  }
}

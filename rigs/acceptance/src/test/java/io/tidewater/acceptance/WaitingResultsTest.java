package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.util.Collections;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** The leases of results that wait for a thin link are few enough to be renewed over that link. */
@ExtendWith(SharedCluster.class)
class WaitingResultsTest {
  private static final String JOB =
      """
      {"id":"j","lease":"lease-#","queue":"q","type":"t","payload":"","attempt":1,
       "lease_ms":3000,"max_run_ms":600000}\
      """;

  private final String node;

  WaitingResultsTest(LocalCluster cluster) {
    node = cluster.nodes().getFirst().http();
  }

  @BeforeAll
  static void install() throws Exception {
    ClientPackages.install();
  }

  /** No result is confirmed until the first job has been renewed five times, once a second. */
  @ParameterizedTest
  @EnumSource(names = {"GO", "NODE", "PYTHON", "RUBY"})
  void modestResultsUnderShortLeasesNeedUnder500RenewalsASecond(Client client) throws Exception {
    var given = new AtomicInteger();
    var renewed = new CountDownLatch(5);
    try (var proxy = new FaultyProxy(node)) {
      proxy.always(post -> {
        JsonNode request = Api.json(post.body());
        if (!request.has("outcomes")) {
          var jobs =
              Stream.generate(() -> JOB.replace("#", "" + given.incrementAndGet()))
                  .limit(request.get("max").asInt());
          return new FaultyProxy.Reply(200, "{\"jobs\":" + jobs.toList() + "}");
        }
        if (post.body().contains("complete")) {
          renewed.await();
          return null;
        }
        if (post.body().contains("\"lease-1\"")) {
          renewed.countDown();
        }
        var results = Collections.nCopies(request.get("outcomes").size(), "{\"status\":\"ok\"}");
        return new FaultyProxy.Reply(200, "{\"results\":" + results + "}");
      });
      try (var _ = client.start("mishaps", "modest", proxy.address(), "q")) {
        assertThat(renewed.await(30, TimeUnit.SECONDS)).isTrue();
        assertThat(given.get()).isBetween(100, 500);
      }
    }
  }
}

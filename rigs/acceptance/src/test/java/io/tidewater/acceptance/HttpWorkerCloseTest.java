package io.tidewater.acceptance;

import static io.tidewater.acceptance.Client.Trait.HTTP;
import static io.tidewater.acceptance.Client.Trait.WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.acceptance.FaultyProxy.Post;
import io.tidewater.acceptance.FaultyProxy.Reply;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;

/**
 * An HTTP client with two workers, of which a driver closes the idle one. The proxy plays a node
 * that has an endless backlog for the other.
 */
class HttpWorkerCloseTest {
  private static final Pattern OUTCOME = Pattern.compile("\"action\"");

  private long batches;

  @BeforeAll
  static void install() throws Exception {
    ClientPackages.install();
  }

  @ParameterizedTest
  @ClientsWith({HTTP, WORKER})
  void aWorkerClosesThoughAnotherAlwaysHasAnOutcomeUnderWay(Client client) throws Exception {
    try (var node = new FaultyProxy("http://127.0.0.1")) {
      node.always(post -> post.body().startsWith("{\"outcomes\"") ? settle(post) : lease(post));
      try (Program program = client.start("closer", node.address())) {
        assertThat(program.process().waitFor(1, TimeUnit.MINUTES)).as(program::text).isTrue();
        assertThat(program.said("closed")).as(program::text).containsExactly("idle");
      }
    }
  }

  private static Reply lease(Post post) throws InterruptedException {
    // Or the workers would spin.
    Thread.sleep(20);
    String job =
        """
        {"id": "j", "queue": "busy", "type": "t", "attempt": 1, "payload": "",
         "lease": "%s", "lease_ms": 600000, "max_run_ms": 600000}
        """
            .formatted(UUID.randomUUID());
    return new Reply(200, "{\"jobs\": [" + (post.body().contains("busy") ? job : "") + "]}");
  }

  /** Answers a batch only once the next has come. */
  private synchronized Reply settle(Post post) throws InterruptedException {
    long number = ++batches;
    notifyAll();
    while (batches == number) {
      wait();
    }
    int count = (int) OUTCOME.matcher(post.body()).results().count();
    List<String> results = Collections.nCopies(count, "{\"status\": \"ok\"}");
    return new Reply(200, "{\"results\": " + results + "}");
  }
}

package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.acceptance.FaultyProxy.Post;
import io.tidewater.acceptance.FaultyProxy.Reply;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A Node.js or Python client with two workers, of which a driver closes the idle one. The proxy
 * plays a node that has an endless backlog for the other.
 */
class HttpWorkerCloseTest {
  private static final Path INSTALLED =
      Path.of("target", "clients-" + UUID.randomUUID()).toAbsolutePath();
  private static final Pattern OUTCOME = Pattern.compile("\"action\"");

  private long batches;

  @BeforeAll
  static void install() throws Exception {
    ClientPackages.install(INSTALLED, "closer.mjs", "closer.py");
  }

  @ParameterizedTest
  @CsvSource({"node, closer.mjs", "python3, closer.py"})
  void aWorkerClosesThoughAnotherAlwaysHasAnOutcomeUnderWay(String interpreter, String driver)
      throws Exception {
    try (var node = new FaultyProxy("http://127.0.0.1")) {
      node.always(post -> post.body().startsWith("{\"outcomes\"") ? settle(post) : lease(post));
      try (Program program =
          Program.start(INSTALLED, Map.of(), List.of(interpreter, driver, node.address()))) {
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

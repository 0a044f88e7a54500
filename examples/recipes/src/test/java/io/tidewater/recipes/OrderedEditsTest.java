package io.tidewater.recipes;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.JobFailure;
import io.tidewater.client.LeasedJob;
import io.tidewater.client.Tidewater;
import io.tidewater.embedded.EmbeddedTidewater;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class OrderedEditsTest {
  @AutoClose private static final EmbeddedTidewater NODE = EmbeddedTidewater.start();

  @AutoClose private final Postgres postgres = new Postgres();
  private final Queue<LeasedJob> indexed = new ConcurrentLinkedQueue<>();

  @AutoClose
  private final Tidewater client =
      Tidewater.builder(NODE.address()).aroundHandler(this::failTheUnluckyOnce).connect();

  private final OrderedEdits edits = new OrderedEdits(client, postgres.client());

  @BeforeEach
  void start() throws IOException {
    postgres.load("ordered-edits.sql");
    edits.startWorker();
  }

  @Test
  void laterEditsWaitForOneThatIsRetried() {
    List<String> messages = IntStream.range(0, 20).mapToObj(n -> "message-" + n).toList();
    List<String> bodies = List.of("first", "unlucky", "third", "last");
    messages.forEach(message -> bodies.forEach(body -> edits.edited(message, body)));
    Waits.untilDrained(NODE, "edits");

    for (String message : messages) {
      assertThat(
              indexed.stream()
                  .filter(job -> job.orderKey().orElseThrow().equals(message))
                  .map(LeasedJob::text)
                  .distinct())
          .isEqualTo(bodies);
    }
    assertThat(index()).hasSize(20).containsOnly("last");
  }

  @Test
  void aWorkerThatWakesWithAnOldEditChangesNothing() {
    edits.edited("message", "old");
    edits.edited("message", "new");
    Waits.untilDrained(NODE, "edits");

    assertThat(indexed.element().text()).isEqualTo("old");
    edits.index(indexed.element());
    assertThat(index()).containsExactly("new");
  }

  private CompletionStage<?> failTheUnluckyOnce(LeasedJob job, Supplier<CompletionStage<?>> next) {
    if (job.text().equals("unlucky") && job.attempt() == 1) {
      return CompletableFuture.failedFuture(JobFailure.retryIn(Duration.ofMillis(500), "busy"));
    }
    indexed.add(job);
    return next.get();
  }

  private List<String> index() {
    return postgres
        .client()
        .sql("SELECT body FROM search_index")
        .query((row, _) -> row.getString(1))
        .list();
  }
}

package io.tidewater.cli.outbox;

import io.tidewater.client.Tidewater;
import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Failure;
import io.tidewater.protocol.RowReceipt;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** What a relay has lately heard from its cluster. No call waits for an answer. */
final class ClusterContact {
  private static final Duration ASK_GAP = Duration.ofMillis(500);

  /** With a send's own 30 s, it is within {@link RowReceipt#READ_LASTS_MILLIS}. */
  private static final long ANSWER_LASTS_NANOS = Duration.ofSeconds(5).toNanos();

  /**
   * @param clusterMillis a time that has passed there. Null while it keeps no receipts
   */
  record Answer(long askedAtNanos, @Nullable Long clusterMillis) {}

  private final Tidewater client;
  private final Pace asks = new Pace();
  private final AtomicReference<@Nullable Answer> latest = new AtomicReference<>();
  private volatile @Nullable String failure;
  private long askedAtNanos = System.nanoTime();

  /** Nothing is asked during a long send, which is no silence of the cluster's. */
  private long askingSinceNanos = askedAtNanos;

  ClusterContact(Tidewater client) {
    this.client = client;
  }

  /** Null unless the cluster has answered in the last few seconds. */
  @Nullable Answer recent() {
    if (asks.takeTurn(ASK_GAP)) {
      ask();
    }
    Answer answer = latest.get();
    return answer != null && System.nanoTime() - answer.askedAtNanos() < ANSWER_LASTS_NANOS
        ? answer
        : null;
  }

  /** Why there is no recent answer. Null while none is overdue. */
  @Nullable String silence() {
    String known = failure;
    return known != null || System.nanoTime() - askingSinceNanos < ANSWER_LASTS_NANOS
        ? known
        : "it has not answered for some seconds";
  }

  static String causeOf(Throwable thrown) {
    Failure failure = Failure.of(thrown);
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    return failure != null
        ? failure.reason()
        : String.valueOf(cause == null ? "" : cause.getMessage());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Both of its ends are noted.
  private void ask() {
    long askedAt = System.nanoTime();
    if (askedAt - askedAtNanos > ANSWER_LASTS_NANOS / 2) {
      askingSinceNanos = askedAt;
    }
    askedAtNanos = askedAt;
    client
        .call(core -> answerOf(core, askedAt))
        .whenComplete((answer, thrown) -> {
          failure = thrown == null ? null : causeOf(thrown);
          if (thrown == null) {
            latest.updateAndGet(
                known -> known == null || askedAt - known.askedAtNanos() > 0 ? answer : known);
          }
        });
  }

  /** Any shard can tell the time, and one that is down must not keep it from the relay. */
  private static CompletableFuture<Answer> answerOf(ClientCore core, long askedAtNanos) {
    long anyHash = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    return core.refreshTopology()
        .thenCompose(topology ->
            RowReceipt.areKeptBy(topology.map())
                ? core.releaseReceipts(anyHash, List.of())
                    .thenApply(reply -> new Answer(askedAtNanos, reply.nowMillis()))
                : CompletableFuture.completedFuture(new Answer(askedAtNanos, null)));
  }
}

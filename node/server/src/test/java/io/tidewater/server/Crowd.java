package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.Receipt;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.NewJob;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The waiting jobs that samples since 0.1.0 have besides their {@link Sample#ITEMS}. They are
 * enough for the index's tables to have many rows, and to be files of their own.
 */
final class Crowd {
  static final String QUEUE = "crowd";
  static final List<NewJob> JOBS = IntStream.range(0, 3_000).mapToObj(Crowd::job).toList();

  private Crowd() {}

  /** Every tenth ID is too long to be kept in an ID table. */
  private static NewJob job(int number) {
    String id = (number % 10 == 0 ? "long-".repeat(10) : "crowd-") + number;
    byte[] payload = Integer.toString(number).getBytes(UTF_8);
    return new NewJob(id, QUEUE, "type" + number % 7, 0, 0, Map.of(), payload);
  }

  static void submit(Tidewater client, List<NewJob> jobs, Receipt.Status expected) {
    List<CompletableFuture<Receipt>> receipts = jobs.stream().map(client::submit).toList();
    assertThat(receipts.stream().map(receipt -> receipt.join().status())).containsOnly(expected);
  }
}

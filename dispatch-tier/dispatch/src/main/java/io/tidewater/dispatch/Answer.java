package io.tidewater.dispatch;

import io.tidewater.protocol.Outcome;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** The reply to a worker's report. It leaves once every outcome has its status. */
final class Answer {
  private final Consumer<List<Outcome.Status>> reply;
  private final Outcome.Status[] results;
  private int missing;

  Answer(int outcomes, Consumer<List<Outcome.Status>> reply) {
    this.reply = reply;
    this.results = new Outcome.Status[outcomes];
    this.missing = outcomes;
  }

  void set(int index, Outcome.Status status) {
    results[index] = status;
    if (--missing == 0) {
      reply.accept(Arrays.asList(results));
    }
  }
}

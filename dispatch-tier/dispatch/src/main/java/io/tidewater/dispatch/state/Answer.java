package io.tidewater.dispatch.state;

import io.tidewater.protocol.Outcome;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** The reply to a worker's report. It leaves once every outcome has its status. */
public final class Answer {
  private final Consumer<List<Outcome.Status>> reply;
  private final Outcome.Status[] results;
  private int missing;

  public Answer(int outcomes, Consumer<List<Outcome.Status>> reply) {
    this.reply = reply;
    this.results = new Outcome.Status[outcomes];
    this.missing = outcomes;
  }

  public void set(int index, Outcome.Status status) {
    results[index] = status;
    if (--missing == 0) {
      reply.accept(Arrays.asList(results));
    }
  }
}

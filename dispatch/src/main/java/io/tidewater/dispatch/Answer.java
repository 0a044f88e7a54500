package io.tidewater.dispatch;

import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.WorkerReply;
import java.util.Arrays;

/** The reply to a worker's report. It leaves once every outcome has its status. */
final class Answer {
  private final Link link;
  private final long requestId;
  private final Outcome.Status[] results;
  private int missing;

  Answer(Link link, long requestId, int outcomes) {
    this.link = link;
    this.requestId = requestId;
    this.results = new Outcome.Status[outcomes];
    this.missing = outcomes;
  }

  void set(int index, Outcome.Status status) {
    results[index] = status;
    if (--missing == 0) {
      link.send(new WorkerReply.Settled(requestId, Arrays.asList(results)));
    }
  }
}

package io.tidewater.chaos.load;

import io.tidewater.chaos.history.Event.Send;
import io.tidewater.chaos.history.Kind;
import io.tidewater.chaos.history.Recorder;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A client that makes no call while leaders change, and so takes its next ones to the old. */
public final class Sleeper implements AutoCloseable {
  /** Enough to reach every shard. */
  private static final int JOBS = 48;

  private static final long DELAY_MILLIS = 10_000;

  private final JavaPort port;
  private final Port.ById others;
  private final Producers producers;
  private final Recorder history;
  private final String queue;
  private final List<String> saved = new CopyOnWriteArrayList<>();
  private final List<String> cancelled = new CopyOnWriteArrayList<>();

  Sleeper(JavaPort port, Port.ById others, Producers producers, Recorder history, String queue) {
    this.port = port;
    this.others = others;
    this.producers = producers;
    this.history = history;
    this.queue = queue;
  }

  public void enqueue() {
    String prefix = queue + ":s" + history.now() + "-";
    for (int i = 0; i < JOBS; i++) {
      Send sent = producers.send(port, prefix + i, queue, Kind.CANCELLED, 0, DELAY_MILLIS);
      if (sent.answer().isAccepted()) {
        saved.add(sent.id());
      }
    }
  }

  public void haveOthersCancel() {
    saved.stream().filter(id -> producers.cancel(others, id)).forEach(cancelled::add);
  }

  /** The IDs are free, though a deposed leader's memory says otherwise. */
  public void askAgain() throws InterruptedException {
    Tasks calls = new Tasks(history);
    for (int i = 0; i < cancelled.size(); i++) {
      String id = cancelled.get(i);
      calls.start(
          i % 2 == 0
              ? () -> producers.send(port, id, queue, Kind.PLAIN, 0, 0)
              : () -> producers.lookUp(port, id));
    }
    calls.stop();
  }

  @Override
  public void close() {
    port.client().abort();
  }
}

package io.tidewater.bench.load;

import io.tidewater.bench.log.Records.Answer;
import io.tidewater.protocol.Standing;
import io.tidewater.transport.IoThread;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** All that the generator can do with a queue, and so all that the queue can learn from it. */
public interface Broker {
  Producer connectProducer(String queue);

  /** For a worker and its handlers. */
  IoThread nextThread();

  /** Empty {@code types} means all. */
  Worker connectWorker(
      IoThread thread, String queue, List<String> types, int slots, Consumer<Delivery> handler);

  /** How many independent clusters it stands for. The clients are dealt out to them in turn. */
  default int clusters() {
    return 1;
  }

  /** The one that the producer or worker with this number uses. */
  default Broker clusterOf(int client) {
    return this;
  }

  /** Whether it carries only text. */
  default boolean needsText() {
    return false;
  }

  /** An independent client. */
  interface Client {
    CompletableFuture<?> connected();

    /** Closes its connections and reports nothing more. */
    void abort();
  }

  interface Producer extends Client {
    /** Never blocks, and resends until there is an answer. A due time of zero means now. */
    void send(
        String id,
        String type,
        @Nullable Standing standing,
        byte[] payload,
        long dueAtMillis,
        Consumer<Answer> answered);
  }

  interface Worker extends Client {
    /** Starts a graceful stop, and does not wait for it. */
    void stop();

    void freeze();

    void wake();
  }

  interface Delivery {
    String id();

    String type();

    byte[] payload();

    int attempt();

    /** Reports the outcome. {@code confirmed} runs if and when the queue says that it took it. */
    void finish(boolean failed, Runnable confirmed);
  }
}

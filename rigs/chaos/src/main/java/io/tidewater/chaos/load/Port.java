package io.tidewater.chaos.load;

import io.tidewater.chaos.history.Event.Action;
import io.tidewater.chaos.history.Event.Answer;
import io.tidewater.chaos.history.Event.Copy;
import io.tidewater.chaos.history.Event.DeadLetter;
import io.tidewater.chaos.history.Event.Status;
import io.tidewater.chaos.history.Event.Via;
import io.tidewater.chaos.history.Kind;
import io.tidewater.protocol.LeaseToken;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One of the product's interfaces. Calls block, and an {@link IOException} means "unknown". */
interface Port {
  int LEASES_MAX = 20;

  /** An empty ID is generated. */
  record Job(
      String id,
      String queue,
      Kind kind,
      String header,
      byte[] payload,
      long delayMillis,
      Rank rank) {}

  record Reply(String id, Answer answer, String message, @Nullable Integer node) {
    Reply(String id, Answer answer, String message) {
      this(id, answer, message, null);
    }
  }

  record Lease(
      String token, Copy job, String type, int attempt, long millis, Rank rank, long sequence) {
    int dispatcher() {
      return LeaseToken.parse(token).dispatcher();
    }
  }

  /** {@code leaseEndsMillis} is 0 unless the state is {@code leased}. */
  record Found(Copy job, boolean dead, int attempts, String error, long leaseEndsMillis) {
    DeadLetter asDeadLetter(boolean atEnd, long time) {
      return new DeadLetter(job, attempts, error.equals("expired"), atEnd, time);
    }
  }

  Via via();

  Reply enqueue(Job job) throws IOException;

  List<Lease> lease(String queue) throws IOException;

  Status report(String queue, String token, Action action, long millis) throws IOException;

  /** The interfaces that can also name a job by its ID. */
  interface ById extends Port {
    Optional<Found> lookUp(String id) throws IOException;

    Optional<Found> cancel(String id) throws IOException;
  }
}

package io.tidewater.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.protocol.JobView.State;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.TypeName;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What every sample data directory holds. The committed samples depend on it as it stands. */
final class Sample {
  static final Instant WRITTEN_AT = Instant.parse("2027-01-01T00:00:00Z");

  /** How long delays, backoffs and leases last, and how long IDs are remembered. */
  static final Duration WAIT = Duration.ofHours(6);

  static final String QUEUE = "mail";
  static final String ERROR = "the downstream said \"nö\"";

  static final Map<TypeName, Policy> POLICIES =
      Map.of(
          new TypeName(QUEUE, TypeName.ANY),
          Policy.EMPTY
              .withRetries(List.of(WAIT.toMillis(), 1_000L))
              .withLease(WAIT.toMillis())
              .withQueueQuota(1L << 30)
              .withLabels(Map.of("owner", "ada")),
          new TypeName(QUEUE, Fate.REMEMBERED.name()),
          Policy.EMPTY.withRemember(WAIT.toMillis()),
          new TypeName("search", "index"),
          Policy.EMPTY
              .withRetries(List.of())
              .withLease(5_000L)
              .withMaxRun(60_000L)
              .withRemember(0L)
              .withRate(2.5)
              .withConcurrency(7)
              .withWeight(0.5)
              .withPaused(true));

  /** What was done with a job. It is also the job's type. */
  enum Fate {
    WAITING(State.WAITING, 0),
    DELAYED(State.DELAYED, 0),
    LEASED(State.LEASED, 1),
    FAILED(State.DELAYED, 1),
    DEAD(State.DEAD, 1),
    REMEMBERED(null, 0),
    COMPLETED(null, 0),
    CANCELLED(null, 0);

    /** Null for a job that a look-up does not find. */
    final @Nullable State state;

    final int attempts;

    Fate(@Nullable State state, int attempts) {
      this.state = state;
      this.attempts = attempts;
    }

    boolean isUnfinished() {
      return state == State.WAITING || state == State.DELAYED || state == State.LEASED;
    }
  }

  /** Where a job's record lies, and whether it met its fate before it got there. */
  enum Place {
    SETTLED_THEN_SPILLED,
    SPILLED_THEN_SETTLED,
    IN_THE_LOG
  }

  record Item(Place place, Fate fate, int number) {
    String id() {
      return place + "/" + fate + "/é" + number;
    }

    /** A client compresses all but the first, which is too short. */
    byte[] payload() {
      return (id() + "\0").repeat(1 + 40 * number).getBytes(UTF_8);
    }

    Map<String, String> headers() {
      return number == 0 ? Map.of() : Map.of("traceparent", "trace-" + number);
    }

    NewJob toNewJob() {
      long delayMillis = fate == Fate.DELAYED ? WAIT.toMillis() : 0;
      return new NewJob(id(), QUEUE, fate.name(), delayMillis, 0, headers(), payload());
    }
  }

  static final List<Item> ITEMS =
      Stream.of(Place.values())
          .flatMap(place -> Stream.of(Fate.values()).flatMap(fate -> itemsOf(place, fate)))
          .toList();

  private Sample() {}

  static Stream<Item> itemsOf(Place place, Fate fate) {
    return IntStream.range(0, 10).mapToObj(number -> new Item(place, fate, number));
  }
}

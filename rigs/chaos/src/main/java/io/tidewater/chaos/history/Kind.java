package io.tidewater.chaos.history;

import java.util.Locale;

/** The job types of the load, each with its share of sends and its policy. */
public enum Kind {
  PLAIN(145),
  /** Runs on queues that only Java clients use, and measures pauses. */
  PROBE(150),
  /** Shares its ID with other sends. */
  REPEATED(140),
  /** The same, and its ID is in use in another queue too. */
  TWIN(50),
  /** One of several sends of an ID with {@code run_again}. */
  EDITED(25),
  /** The same, with {@code remember_ms}. */
  REMEMBERED(30),
  FLAKY(70),
  /** Its workers snooze it, some several times. */
  SNOOZED(15),
  /** Runs on a worker that shuts down every other second. */
  DEPLOYED(15),
  /** Its poller drops some batches whole, as if it had crashed. */
  CRASHED(10),
  /** Shares its named workers with the next. */
  BYSTANDER(20),
  /** Crashes its worker, and is sent every few seconds whatever the rate. */
  FATAL(0),
  /** Fails until it is dead. Some are redriven, and then succeed. */
  POISON(30),
  DELAYED(60),
  LONG(35),
  /** Its worker extends the lease in its first second, and goes on whatever it is told. */
  EAGER(15),
  /** Falls due in bursts, under a {@code concurrency} limit. */
  LIMITED(10),
  /** The same, under {@code rate_per_s}. */
  PACED(10),
  /** This and the next share one {@code concurrency} and one {@code rate_per_s}. */
  POOLED_A(5),
  POOLED_B(5),
  /** Fails once, and would then wait an hour but for {@code retry-now}. */
  BACKED_OFF(10),
  /** Its first worker answers after the lease, or never. */
  LATE(20),
  CANCELLED(20),
  /** Paused and resumed in turn. */
  HELD(40),
  /** Paused likewise, and has {@code expires_in_ms}. */
  EXPIRING(15),
  /** The same, by its policy. */
  PERISHABLE(15),
  /** Paused until the end, so it spills. */
  PARKED(40),
  /** Large, and sent only to exhaust the quota. */
  FLOOD(0);

  public static final long RETRY_MILLIS = 200;
  public static final long LEASE_MILLIS = 8_000;
  public static final long SNOOZE_MILLIS = 1_500;
  public static final long EXPIRY_MILLIS = 2_000;

  private final int perThousand;

  Kind(int perThousand) {
    this.perThousand = perThousand;
  }

  public static Kind draw(int belowThousand) {
    int rest = belowThousand;
    for (Kind kind : values()) {
      rest -= kind.perThousand;
      if (rest < 0) {
        return kind;
      }
    }
    throw new IllegalArgumentException("no kind for " + belowThousand);
  }

  public static Kind ofType(String type) {
    return valueOf(type.toUpperCase(Locale.ROOT));
  }

  /** The least wait after a failure. */
  public long retryMillis() {
    return this == BACKED_OFF ? 0 : RETRY_MILLIS;
  }

  public boolean expires() {
    return this == EXPIRING || this == PERISHABLE;
  }

  public String type() {
    return name().toLowerCase(Locale.ROOT);
  }

  public int attemptsMax() {
    return switch (this) {
      case POISON -> 3;
      case BYSTANDER, FATAL -> 2;
      default -> 20;
    };
  }

  public long leaseMillis() {
    return switch (this) {
      case LATE, CRASHED -> 1_000;
      case BYSTANDER, FATAL -> 2_000;
      default -> LEASE_MILLIS;
    };
  }
}

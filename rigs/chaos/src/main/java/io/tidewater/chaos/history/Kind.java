package io.tidewater.chaos.history;

import java.util.Locale;

/** The job types of the load, each with its share of sends and its policy. */
public enum Kind {
  PLAIN(190),
  /** Runs on queues that only Java clients use, and measures pauses. */
  PROBE(200),
  /** Shares its ID with other sends. */
  REPEATED(170),
  /** The same, with {@code remember_ms}. */
  REMEMBERED(30),
  FLAKY(80),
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
  /** Fails once, and would then wait an hour but for {@code retry-now}. */
  SNOOZED(10),
  /** Its first worker answers after the lease, or never. */
  LATE(20),
  CANCELLED(20),
  /** Paused and resumed in turn. */
  HELD(80),
  /** Paused until the end, so it spills. */
  PARKED(40),
  /** Large, and sent only to exhaust the quota. */
  FLOOD(0);

  public static final long RETRY_MILLIS = 200;
  public static final long LEASE_MILLIS = 8_000;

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
    return this == SNOOZED ? 0 : RETRY_MILLIS;
  }

  public String type() {
    return name().toLowerCase(Locale.ROOT);
  }

  public int attemptsMax() {
    return this == POISON ? 3 : 20;
  }

  public long leaseMillis() {
    return this == LATE ? 1_000 : LEASE_MILLIS;
  }
}

package io.tidewater.bench.plan;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.SplittableRandom;

/** Random streams that depend only on a seed and a name, so any process can repeat any draw. */
public enum Draws {
  ARRIVALS(0),
  JOB(1),
  RANKS(2),
  FAILURE(3),
  STANDING(4),
  ORDER_KEY(5);

  private final int stream;

  Draws(int stream) {
    this.stream = stream;
  }

  public SplittableRandom of(long seed, long number) {
    return new SplittableRandom(Hashing.xxh3_64().hashLongLongLongToLong(seed, stream, number));
  }
}

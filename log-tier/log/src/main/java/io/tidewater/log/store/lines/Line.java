package io.tidewater.log.store.lines;

import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.JobKey;

/** The jobs of one queue and order key, named by the hashes of the two. */
public record Line(long queue, long key) implements Comparable<Line> {
  public static Line of(String queue, long keyHash) {
    return new Line(JobKey.hashOf(queue), keyHash);
  }

  public static Line of(JobRef job) {
    return of(job.name().queue(), job.hash());
  }

  /** What filters know it by. A shard's keys share their top bits, so it starts with the others. */
  long fingerprint() {
    return Long.reverse(key) + queue * 0x9E3779B97F4A7C15L;
  }

  @Override
  public int compareTo(Line other) {
    return queue != other.queue ? Long.compare(queue, other.queue) : Long.compare(key, other.key);
  }
}

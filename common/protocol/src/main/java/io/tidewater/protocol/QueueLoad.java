package io.tidewater.protocol;

/**
 * What a queue asks of its dispatchers, at one node or in all.
 *
 * @param workers each counted once, however many dispatchers it uses
 */
public record QueueLoad(long jobsPerSecond, long workers, long slots) {
  public static final QueueLoad NONE = new QueueLoad(0, 0, 0);

  public QueueLoad plus(QueueLoad other) {
    return new QueueLoad(
        jobsPerSecond + other.jobsPerSecond, workers + other.workers, slots + other.slots);
  }

  /** The greater of each figure. */
  public QueueLoad atLeast(QueueLoad other) {
    return new QueueLoad(
        Math.max(jobsPerSecond, other.jobsPerSecond),
        Math.max(workers, other.workers),
        Math.max(slots, other.slots));
  }

  public QueueLoad times(double factor) {
    return new QueueLoad(
        (long) (jobsPerSecond * factor), (long) (workers * factor), (long) (slots * factor));
  }
}

package io.tidewater.protocol.batch;

/**
 * What makes a saved job a final one.
 *
 * @param number tells this batch from those of other jobs with the ID. A redrive keeps it
 * @param awaits as its producer gave it
 * @param progress filled in when the job is shown or delivered
 */
public record Batch(long number, Awaits awaits, Progress progress) {
  public static Batch of(long number, Awaits awaits) {
    return new Batch(number, awaits, Progress.none(awaits.parts()));
  }

  public Batch with(Progress latest) {
    return new Batch(number, awaits, latest);
  }

  public BatchHandle handle(String queue, long hash) {
    return new BatchHandle(queue, hash, number, awaits.parts());
  }
}

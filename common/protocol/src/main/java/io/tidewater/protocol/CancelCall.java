package io.tidewater.protocol;

/**
 * Names one cancellation of one job, so that a shard can confirm it to a caller that had no answer.
 * Such a confirmation has no job in it, so it is given only if the job was removed just as the
 * caller had seen it.
 *
 * @param floor the sender's lowest serial that still awaits an answer
 */
public record CancelCall(
    long sender, long floor, long serial, JobView.State state, int attempts, long atMillis) {
  public boolean saw(JobView job) {
    return job.state() == state && job.attempts() == attempts && job.atMillis() == atMillis;
  }
}

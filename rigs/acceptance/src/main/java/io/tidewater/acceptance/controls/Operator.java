package io.tidewater.acceptance.controls;

import java.io.IOException;

/** The controls, through one interface. Names are those of the HTTP API. */
interface Operator {
  enum Bulk {
    PURGE("purge", "purged"),
    RETRY_NOW("retry-now", "retried"),
    REDRIVE("dead/redrive", "redriven"),
    DELETE_DEAD("dead/delete", "deleted");

    final String path;
    final String countField;

    Bulk(String path, String countField) {
      this.path = path;
      this.countField = countField;
    }
  }

  /** An empty type means all, and zero means no rate, no stop, or no end to the range of time. */
  record Order(
      Bulk bulk,
      String queue,
      String type,
      boolean dryRun,
      int rate,
      long stopAfterMillis,
      long untilMillis) {
    static Order of(Bulk bulk, String queue, String type) {
      return new Order(bulk, queue, type, false, 0, 0, 0);
    }

    Order counting() {
      return new Order(bulk, queue, type, true, rate, stopAfterMillis, untilMillis);
    }

    Order at(int jobsPerSecond, long forMillis) {
      return new Order(bulk, queue, type, dryRun, jobsPerSecond, forMillis, untilMillis);
    }

    Order until(long millis) {
      return new Order(bulk, queue, type, dryRun, rate, stopAfterMillis, millis);
    }
  }

  long run(Order order) throws IOException, InterruptedException;

  /** Whether there was such a job. */
  boolean lookUp(String id, boolean cancel) throws IOException, InterruptedException;

  /** Browses up to so many dead letters, and counts the different ones. */
  long listDead(String queue, String type, int limit) throws IOException, InterruptedException;

  /** For {@code paused}, 1 is true. */
  void setPolicy(String queue, String type, String field, long value)
      throws IOException, InterruptedException;
}

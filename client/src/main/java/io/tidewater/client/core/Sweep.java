package io.tidewater.client.core;

import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Selection;

/**
 * An operation on many jobs, taken through the shards in the order of their hashes. A split only
 * ever hands the top of a range to a new shard, so that order misses nothing.
 */
public record Sweep(Operation operation, Selection selection, boolean dryRun, Caller caller) {
  public Sweep(Operation operation, Selection selection, boolean dryRun) {
    this(operation, selection, dryRun, Caller.PATIENT);
  }

  boolean changesJobs() {
    return !dryRun && !operation.lists();
  }
}

package io.tidewater.client.core;

import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Selection;
import java.util.Objects;
import java.util.SortedMap;

/**
 * An operation on many jobs, taken through the shards in the order of their hashes. A split only
 * ever hands the top of a range to a new shard, so that order misses nothing.
 *
 * @param isBounded whether the selection ends at a time that has come
 */
public record Sweep(
    Operation operation, Selection selection, boolean dryRun, Caller caller, boolean isBounded) {
  public Sweep {
    Objects.requireNonNull(operation, "operation");
    Objects.requireNonNull(selection, "selection").keys().forEach(Objects::requireNonNull);
  }

  public Sweep(Operation operation, Selection selection, boolean dryRun, Caller caller) {
    this(operation, selection, dryRun, caller, false);
  }

  public Sweep(Operation operation, Selection selection, boolean dryRun) {
    this(operation, selection, dryRun, Caller.PATIENT);
  }

  /** Joins shards' own cursors, which are given by their first hashes. */
  public static String cursorOf(SortedMap<Long, byte[]> ofShards) {
    return new SweepCursor(
            ofShards.entrySet().stream()
                .map(each -> new SweepCursor.Position(each.getKey(), each.getValue(), null))
                .toList(),
            null)
        .print();
  }

  public Sweep boundedAt(long millis) {
    return new Sweep(operation, selection.before(millis), dryRun, caller, true);
  }

  boolean changesJobs() {
    return !dryRun && !operation.lists();
  }

  /** Whether a late copy of a step could touch jobs that came after the sweep had ended. */
  boolean needsBound() {
    return changesJobs()
        && !isBounded
        && selection.keys().isEmpty()
        && operation != Operation.FORGET_IDS;
  }
}

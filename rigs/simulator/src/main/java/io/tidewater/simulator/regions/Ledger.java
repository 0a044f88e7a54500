package io.tidewater.simulator.regions;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** What the clients of both regions sent and were told. Times are the world's. */
final class Ledger {
  static final long NEVER = Long.MAX_VALUE;

  /** Each is a type of the one queue. */
  enum Kind {
    PLAIN,
    /** Paused much of the time, so that it has a backlog on disk. */
    HELD,
    /** Its ID is remembered, and its result kept. */
    KEPT,
    /** It fails for good. */
    DOOMED,
    /** It is delayed, and cancelled meanwhile. */
    CANCELLED,
    /** Its group is an order key. */
    ORDERED,
    /** Its group is one ID, and its number that of a payload which replaces the last. */
    EDITED,
    /** Its group is a chain of follow-ups. */
    STEP,
    /** Its group is a batch. */
    PART,
    FINAL,
    /** Its number is its time. */
    TICK
  }

  /** What a job's payload says. */
  record Name(Kind kind, int group, long number) {}

  /** One job's history. */
  static final class Entry {
    private long savedAtMillis = NEVER;
    private long endedAtMillis = NEVER;
    private String id = "";
    private boolean mayHaveEnded;
    private boolean ranAtStandby;

    /** Empty until a worker has got it. */
    String id() {
      return id;
    }

    long savedAtMillis() {
      return savedAtMillis;
    }

    /** When the primary confirmed its completion, death or cancellation. */
    long endedAtMillis() {
      return endedAtMillis;
    }

    /** Whether the primary was asked to end it. */
    boolean mayHaveEnded() {
      return mayHaveEnded;
    }

    boolean ranAtStandby() {
      return ranAtStandby;
    }

    boolean isDone() {
      return mayHaveEnded || ranAtStandby;
    }
  }

  private final Map<Name, Entry> entries = new LinkedHashMap<>();
  private final List<Name> standbyRuns = new ArrayList<>();
  private final Map<Integer, List<Name>> partsByBatch = new LinkedHashMap<>();

  /** The times at which a policy's weight was confirmed as 1, 2 and so on. */
  private final Map<Integer, Long> weights = new LinkedHashMap<>();

  Entry of(Name name) {
    return entries.computeIfAbsent(name, _ -> new Entry());
  }

  Map<Name, Entry> entries() {
    return new LinkedHashMap<>(entries);
  }

  /** In the order in which they began. */
  List<Name> standbyRuns() {
    return standbyRuns;
  }

  /** A part may also be of a kind that is held, dies, is cancelled or begins a chain. */
  Map<Integer, List<Name>> partsByBatch() {
    return partsByBatch;
  }

  List<Name> partsOf(Name last) {
    return partsByBatch.getOrDefault(last.group(), List.of());
  }

  void started(Name name, String id) {
    of(name).id = id;
  }

  Map<Integer, Long> weights() {
    return weights;
  }

  void saved(Name name, long nowMillis) {
    of(name).savedAtMillis = nowMillis;
  }

  void ending(Name name) {
    of(name).mayHaveEnded = true;
  }

  void ended(Name name, long nowMillis) {
    of(name).endedAtMillis = Math.min(of(name).endedAtMillis, nowMillis);
  }

  void ranAtStandby(Name name) {
    of(name).ranAtStandby = true;
    standbyRuns.add(name);
  }
}

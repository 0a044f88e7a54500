package io.tidewater.simulator.history;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Follows the payloads of jobs that are enqueued to run again. */
final class EditAudit {
  /** One payload of one job. */
  record Version(JobKey key, @Nullable Long number) {
    static Version of(LeaseToken lease) {
      return new Version(lease.key(), lease.version());
    }

    /** Of the same job. Its first payload has no number. */
    boolean isAfter(Version other) {
      return number != null && (other.number == null || number > other.number);
    }
  }

  private final Map<Submission, Version> versions = new HashMap<>();
  private final Map<Version, Submission> edits = new HashMap<>();
  private final Set<Submission> settled = new HashSet<>();
  private final Map<List<String>, List<Submission>> byId = new HashMap<>();

  void called(Submission edit) {
    byId.computeIfAbsent(idOf(edit), _ -> new ArrayList<>()).add(edit);
  }

  List<Submission> withIdOf(Submission edit) {
    return byId.getOrDefault(idOf(edit), List.of());
  }

  private static List<String> idOf(Submission edit) {
    return List.of(edit.job.queue(), edit.job.id());
  }

  /** A payload must not start once one that was sent after its saving has been confirmed. */
  void leased(Submission payload, long now) {
    for (Submission later : withIdOf(payload)) {
      Check.NEWEST_PAYLOAD_RUNS.require(
          later.calledAt <= payload.savedAt || later.savedAt >= now,
          () -> payload + " starts after " + later);
    }
  }

  void seen(Submission edit, JobKey key, @Nullable Long number) {
    Version version = new Version(key, number);
    Check.RESEND_MAKES_ONE_JOB.require(
        versions.computeIfAbsent(edit, _ -> version).equals(version),
        () -> edit + " was saved twice");
    Check.PAYLOAD_INTACT.require(
        edits.computeIfAbsent(version, _ -> edit).equals(edit),
        () -> edit + " passes for " + version);
  }

  /** The payload that a lease runs, which for any other kind of job is its first. */
  Submission of(LeaseToken lease, Submission first) {
    Submission edit = edits.get(Version.of(lease));
    Check.PAYLOAD_INTACT.require(
        edit != null || (first.kind != Kind.EDITED && lease.version() == null),
        () -> "a lease names a payload that was never seen: " + Version.of(lease));
    return edit != null ? edit : first;
  }

  /** A worker has completed it, or it is a dead letter. */
  void settled(Version version) {
    Submission edit = edits.get(version);
    if (edit != null) {
      settled.add(edit);
    }
  }

  /** A saved payload must be settled, or give way to one that was not saved before it. */
  void checkAtEnd(Submission edit) {
    Check.NEWEST_PAYLOAD_RUNS.require(
        edit.savedAt == History.NEVER
            || withIdOf(edit).stream()
                .anyMatch(other -> settled.contains(other) && other.savedAt >= edit.calledAt),
        () -> "only older payloads ran: " + edit);
  }
}

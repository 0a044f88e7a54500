package io.tidewater.protocol;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Map;
import java.util.TreeMap;

/**
 * Says which job and payload a record is of, in any cluster. Most records need not store it, as it
 * follows from their content.
 *
 * @param firstMillis when the job's first payload was first enqueued
 * @param first the {@link Job#identity} of that payload
 * @param payload that of its present one
 * @param editedAtMillis by cluster, when {@code run_again} last replaced its payload there
 */
public record Lineage(long firstMillis, long first, long payload, Map<Long, Long> editedAtMillis) {
  public static Lineage of(Job job) {
    if (job.lineage() != null) {
      return job.lineage();
    }
    long identity = job.identity();
    return new Lineage(job.originMillis(), identity, identity, Map.of());
  }

  /**
   * That of a job which a schedule makes. It is the same in every cluster, whenever that makes it
   * and with whatever payload, and no producer's job has it. From cluster format 6.
   */
  public static Lineage ofTick(long atMillis, String type) {
    long identity = Hashing.xxh3_64().hashStream().putLong(atMillis).putString(type).getAsLong();
    return new Lineage(atMillis, identity, identity, Map.of());
  }

  /**
   * That of the completion of a job which has a tick's ID, but not its lineage. It names the
   * payload as any does, and dates from before every tick, so that no merge takes it for one's.
   */
  public static Lineage ofNoTick(Job job) {
    long identity = job.identity();
    return new Lineage(0, identity, identity, Map.of());
  }

  public boolean isOfTick(String type) {
    return equals(ofTick(firstMillis, type));
  }

  /**
   * That of a payload which has taken this one's place in the given cluster. One that a merge has
   * brought says itself where it was edited.
   */
  public Lineage replacedBy(Lineage newer, long clusterId) {
    if (newer.replaces(this)) {
      return newer;
    }
    Map<Long, Long> edits = new TreeMap<>(editedAtMillis);
    edits.put(clusterId, newer.firstMillis);
    return new Lineage(firstMillis, first, newer.payload, edits);
  }

  /** Of two payloads that were given to one job in different clusters, neither does. */
  public boolean replaces(Lineage other) {
    return first == other.first
        && !editedAtMillis.equals(other.editedAtMillis)
        && other.editedAtMillis.entrySet().stream()
            .allMatch(edit -> editedAtMillis.getOrDefault(edit.getKey(), -1L) >= edit.getValue());
  }
}

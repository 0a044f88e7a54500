package io.tidewater.protocol;

import io.tidewater.protocol.wire.Extension;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The step from one version of the map to the next. Members, shards and policies are named only
 * where they change; the small parts of the map come whole.
 *
 * @param version of the map that results
 * @param shards new or changed; a shard that owns hashes goes away only as a standby starts
 * @param policies new or changed; {@link Policy#EMPTY} deletes one
 * @param removed members that leave for good
 * @param usedQueues those that are new; a time of 0 deletes one
 * @param lettersMarkedFromMillis only in the step that leaves a format below 6, or restores letters
 *     from one
 * @param restoredBackup only in the step that sets it
 * @param seatings the {@link Seating#changesSince changes} of those that change
 * @param endsTracedFromMillis only in the step that sets it
 */
public record MapDelta(
    long clusterId,
    long version,
    int formatVersion,
    int copies,
    List<ClusterMap.Member> members,
    List<Integer> controlNodes,
    List<ClusterMap.Shard> shards,
    Map<TypeName, Policy> policies,
    Map<String, Integer> queueWidths,
    List<ClusterMap.Forming> forming,
    List<ClusterMap.Split> splits,
    List<Integer> controlLeaving,
    int foundingNodes,
    List<Integer> removed,
    @Extension(82) Definitions.@Nullable Change definitions,
    @Extension(value = 971, advisory = true) @Nullable Map<String, Long> usedQueues,
    @Extension(value = 4002, advisory = true) @Nullable Long lettersMarkedFromMillis,
    @Extension(value = 4801, advisory = true) @Nullable String restoredBackup,
    @Extension(value = 5451, advisory = true) @Nullable Map<String, Seating> seatings,
    @Extension(value = 6321, advisory = true) @Nullable Long endsTracedFromMillis) {
  /** Applies the deltas in order, passing over any that is not the next step. */
  public static ClusterMap applyAll(ClusterMap map, List<MapDelta> deltas) {
    ClusterMap result = map;
    for (MapDelta delta : deltas) {
      if (delta.follows(result)) {
        result = delta.applyTo(result);
      }
    }
    return result;
  }

  public boolean follows(ClusterMap map) {
    return version == map.version() + 1 && (map.version() == 0 || clusterId == map.clusterId());
  }

  public ClusterMap applyTo(ClusterMap map) {
    return new ClusterMap(
        clusterId,
        version,
        formatVersion,
        copies,
        membersAfter(map),
        controlNodes,
        shardsAfter(map),
        policiesAfter(map),
        queueWidths,
        forming,
        splits,
        controlLeaving,
        foundingNodes,
        Stream.concat(map.removed().stream(), removed.stream()).toList(),
        definitions == null ? map.definitions() : definitions.applyTo(map.defined()),
        usedAfter(map),
        lettersMarkedFromMillis != null ? lettersMarkedFromMillis : map.lettersMarkedFromMillis(),
        restoredBackup != null ? restoredBackup : map.restoredBackup(),
        seatingsAfter(map),
        endsTracedFromMillis != null ? endsTracedFromMillis : map.endsTracedFromMillis());
  }

  public MapDelta with(Definitions.@Nullable Change others) {
    return Records.with(MapDelta.class, this, "definitions", others);
  }

  /** As {@link ClusterMap#within}. */
  public MapDelta within(Predicate<String> queues) {
    return new MapDelta(
        clusterId,
        version,
        formatVersion,
        copies,
        members,
        controlNodes,
        shards,
        ClusterMap.only(policies, name -> queues.test(name.queue())),
        ClusterMap.only(queueWidths, queues),
        forming,
        splits,
        controlLeaving,
        foundingNodes,
        removed,
        definitions,
        usedQueues == null ? null : ClusterMap.only(usedQueues, queues),
        lettersMarkedFromMillis,
        restoredBackup,
        seatings == null ? null : ClusterMap.only(seatings, queues),
        endsTracedFromMillis);
  }

  private List<ClusterMap.Member> membersAfter(ClusterMap map) {
    if (members.isEmpty() && removed.isEmpty()) {
      return map.members();
    }
    Map<Integer, ClusterMap.Member> byId = new TreeMap<>();
    map.members().forEach(member -> byId.put(member.id(), member));
    members.forEach(member -> byId.put(member.id(), member));
    removed.forEach(byId::remove);
    return List.copyOf(byId.values());
  }

  private List<ClusterMap.Shard> shardsAfter(ClusterMap map) {
    if (!map.shards().isEmpty()
        && map.shards().get(0).firstHash() == 0
        && forming.stream().anyMatch(group -> group.shard().firstHash() == 0)) {
      // No split takes the lowest hash, so a standby is founding its shards anew.
      return List.of();
    }
    if (shards.isEmpty()) {
      return map.shards();
    }
    // A shard's first hash never changes, since a split takes the upper part of its range.
    Map<Long, ClusterMap.Shard> byHash = new TreeMap<>();
    map.shards().forEach(shard -> byHash.put(shard.firstHash(), shard));
    shards.forEach(shard -> byHash.put(shard.firstHash(), shard));
    return List.copyOf(byHash.values());
  }

  private @Nullable Map<String, Long> usedAfter(ClusterMap map) {
    if (usedQueues == null) {
      return map.usedQueues();
    }
    Map<String, Long> merged = new LinkedHashMap<>(map.used());
    merged.putAll(usedQueues);
    merged.values().removeIf(atMillis -> atMillis == 0);
    return Collections.unmodifiableMap(merged);
  }

  private @Nullable Map<String, Seating> seatingsAfter(ClusterMap map) {
    if (seatings == null) {
      return map.seatings();
    }
    Map<String, Seating> merged = new TreeMap<>(map.seated());
    seatings.forEach((queue, changes) ->
        merged.put(queue, merged.getOrDefault(queue, Seating.NONE).after(changes)));
    merged.values().removeIf(seating -> seating.seats().isEmpty());
    return merged.isEmpty() ? null : Collections.unmodifiableMap(merged);
  }

  private Map<TypeName, Policy> policiesAfter(ClusterMap map) {
    if (policies.isEmpty()) {
      return map.policies();
    }
    Map<TypeName, Policy> merged = new LinkedHashMap<>(map.policies());
    merged.putAll(policies);
    merged.values().removeIf(Policy.EMPTY::equals);
    return Collections.unmodifiableMap(merged);
  }
}

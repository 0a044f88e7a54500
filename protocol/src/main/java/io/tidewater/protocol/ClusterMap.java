package io.tidewater.protocol;

import java.util.List;
import java.util.Map;

/**
 * What the control group has decided. Everyone caches it; {@link Topology} answers questions on it.
 *
 * @param copies how many voters a shard needs before it takes its first job
 * @param shards in order of their hash ranges
 * @param queueWidths how many dispatchers share a queue, where that is more than one
 */
public record ClusterMap(
    long clusterId,
    long version,
    int formatVersion,
    int copies,
    List<Member> members,
    List<Integer> controlNodes,
    List<Shard> shards,
    Map<TypeName, Policy> policies,
    Map<String, Integer> queueWidths) {

  /** A node. IDs start at 1; {@code address} is the native {@code host:port}. */
  public record Member(
      int id, String address, String http, String zone, boolean log, boolean dispatch) {}

  /** A shard owns the hashes from {@code firstHash} to {@code lastHash}. IDs start at 1. */
  public record Shard(
      int id, long firstHash, long lastHash, List<Integer> replicas, int preferredLeader) {}
}

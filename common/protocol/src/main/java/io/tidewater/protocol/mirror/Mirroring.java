package io.tidewater.protocol.mirror;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Records;
import io.tidewater.protocol.TypeName;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What makes a cluster a standby. The map has it as a policy's labels, because the edit of a policy
 * is a compare-and-set, and is confirmed only once it is in force at every shard.
 *
 * @param servers some of the primary's nodes
 * @param primaryId the only cluster that it will ever copy; 0 before {@link Stage#FOLLOWING}
 * @param firstShard shards with lower IDs were empty, and have made way for the primary's ranges
 * @param settingsVersion the version of the primary's map whose settings it has
 * @param mayForce whether a promotion goes on without a primary that does not answer
 * @param isPrimaryClosed the promotion has closed the primary, which so has last jobs to give
 * @param trouble why the primary's map cannot be read; empty if it can
 */
public record Mirroring(
    Stage stage,
    List<String> servers,
    long primaryId,
    int firstShard,
    long settingsVersion,
    boolean mayForce,
    boolean isPrimaryClosed,
    String trouble) {
  public static final TypeName POLICY = new TypeName(PolicyChange.RESTORE_QUEUE, "mirror");

  /** In their order. The operator begins the first two and the fourth, and control the others. */
  public enum Stage {
    /** It is closed, and has yet to be seen empty. */
    UNCHECKED,
    /** It is to found its shards anew, with the primary's ranges. */
    STARTING,
    FOLLOWING,
    /** It still follows, and tries to close the primary. */
    PROMOTING,
    /** Each shard opens as soon as it has the last that it will get. */
    PROMOTED
  }

  public static Mirroring unchecked(List<String> servers) {
    return new Mirroring(Stage.UNCHECKED, servers, 0, 0, 0, false, false, "");
  }

  /** Null if the cluster has never been a standby. */
  public static @Nullable Mirroring of(ClusterMap map) {
    return of(map.policies().getOrDefault(POLICY, Policy.EMPTY));
  }

  /** Null unless {@link #toPolicy} made it. */
  public static @Nullable Mirroring of(Policy policy) {
    Map<String, String> labels = policy.labels();
    if (labels == null) {
      return null;
    }
    try {
      return new Mirroring(
          Stage.valueOf(labels.getOrDefault("stage", "")),
          List.of(labels.getOrDefault("servers", "").split(",", -1)),
          Long.parseLong(labels.getOrDefault("primary", "")),
          Integer.parseInt(labels.getOrDefault("first_shard", "")),
          Long.parseLong(labels.getOrDefault("settings_version", "")),
          Boolean.parseBoolean(labels.get("may_force")),
          Boolean.parseBoolean(labels.get("primary_closed")),
          labels.getOrDefault("trouble", ""));
    } catch (IllegalArgumentException e) {
      return null;
    }
  }

  public Policy toPolicy() {
    return Policy.EMPTY.withLabels(
        new TreeMap<>(
            Map.of(
                "stage", stage.name(),
                "servers", String.join(",", servers),
                "primary", Long.toString(primaryId),
                "first_shard", Integer.toString(firstShard),
                "settings_version", Long.toString(settingsVersion),
                "may_force", Boolean.toString(mayForce),
                "primary_closed", Boolean.toString(isPrimaryClosed),
                "trouble", trouble)));
  }

  /** Whether the primary decides its shards and settings. */
  public boolean follows() {
    return stage == Stage.FOLLOWING || stage == Stage.PROMOTING;
  }

  public Mirroring starting() {
    return with("stage", Stage.STARTING);
  }

  public Mirroring following(long primary, int shard) {
    return new Mirroring(Stage.FOLLOWING, servers, primary, shard, 0, false, false, "");
  }

  /** One that has been promoted already only changes its mind about forcing. */
  public Mirroring promoting(boolean forces) {
    return with("stage", follows() ? Stage.PROMOTING : stage).with("mayForce", forces);
  }

  public Mirroring promoted(boolean hasClosedPrimary) {
    return with("stage", Stage.PROMOTED).with("isPrimaryClosed", hasClosedPrimary).withTrouble("");
  }

  public Mirroring withServers(List<String> others) {
    return with("servers", others);
  }

  public Mirroring withSettingsOf(long version) {
    return with("settingsVersion", version);
  }

  public Mirroring withTrouble(String reason) {
    return with("trouble", reason);
  }

  private Mirroring with(String component, Object value) {
    return Records.with(Mirroring.class, this, component, value);
  }
}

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
 * @param mayForce whether a promotion goes on without the primary, should it not end in seconds
 * @param needsLast no shard of the promoted cluster opens without the closed primary's last
 *     snapshot
 * @param attempt how many promotions have begun
 * @param closedInVersion a version of the primary's map in which this promotion has closed it; 0
 *     until then
 * @param trouble what control knows to be in the way; empty if nothing is
 */
public record Mirroring(
    Stage stage,
    List<String> servers,
    long primaryId,
    int firstShard,
    long settingsVersion,
    boolean mayForce,
    boolean needsLast,
    long attempt,
    long closedInVersion,
    String trouble) {
  public static final TypeName POLICY = new TypeName(PolicyChange.RESTORE_QUEUE, "mirror");

  /** How the trouble begins while the primary's map cannot be read. */
  public static final String UNREACHABLE = "the primary cannot be reached: ";

  /** The trouble from when it is given other servers until control has asked them. */
  public static final String UNTRIED = "the primary's new addresses have yet to be tried";

  /** The trouble from when a promotion is given up until the primary is seen to be open. */
  public static final String REOPENING =
      "a promotion was given up, and the primary may be closed until this standby reaches it";

  /**
   * In their order. The operator begins the first two and the fourth, and control the others. Only
   * the fourth can be left for the one before.
   */
  public enum Stage {
    /** It is closed, and has yet to be seen empty. */
    UNCHECKED,
    /** It is to found its shards anew, with the primary's ranges. */
    STARTING,
    FOLLOWING,
    /** It still follows, closes the primary, and fetches the rest. */
    PROMOTING,
    /** Each shard opens. */
    PROMOTED
  }

  public static Mirroring unchecked(List<String> servers) {
    return new Mirroring(Stage.UNCHECKED, servers, 0, 0, 0, false, false, 0, 0, "");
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
          Long.parseLong(labels.getOrDefault("attempt", "0")),
          Long.parseLong(labels.getOrDefault("closed_in_version", "0")),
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
                "primary_closed", Boolean.toString(needsLast),
                "attempt", Long.toString(attempt),
                "closed_in_version", Long.toString(closedInVersion),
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
    return new Mirroring(Stage.FOLLOWING, servers, primary, shard, 0, false, false, 0, 0, "");
  }

  /** A promotion that has begun only changes its mind about forcing. */
  public Mirroring promoting(boolean forces) {
    Mirroring begun =
        stage == Stage.FOLLOWING
            ? with("stage", Stage.PROMOTING).with("attempt", attempt + 1)
            : this;
    return begun.with("mayForce", forces).with("needsLast", needsLast && !forces);
  }

  public Mirroring closedIn(long version) {
    return with("closedInVersion", version);
  }

  /** It changes nothing unless a promotion is under way, and can still be given up. */
  public Mirroring abandoned() {
    return stage == Stage.PROMOTING
        ? with("stage", Stage.FOLLOWING).with("mayForce", false).closedIn(0).withTrouble(REOPENING)
        : this;
  }

  public Mirroring promoted(boolean hasAll) {
    return with("stage", Stage.PROMOTED).with("needsLast", hasAll).withTrouble("");
  }

  /** The primary was opened after the promotion had ended, and may have later work. */
  public Mirroring overtaken() {
    return with("needsLast", false).closedIn(0);
  }

  public Mirroring withServers(List<String> others) {
    boolean isNews = follows() && !others.equals(servers);
    return with("servers", others).withTrouble(isNews ? UNTRIED : trouble);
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

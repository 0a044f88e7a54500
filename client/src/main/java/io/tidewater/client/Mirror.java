package io.tidewater.client;

import static io.tidewater.client.Backups.refusal;

import io.tidewater.client.core.Failure;
import io.tidewater.protocol.Closure;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.mirror.MirrorStatus;
import io.tidewater.protocol.mirror.MirrorStatus.State;
import io.tidewater.protocol.mirror.Mirroring;
import io.tidewater.protocol.mirror.Mirroring.Stage;
import io.tidewater.protocol.mirror.Replaced;
import io.tidewater.transport.Addresses;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Makes a cluster the standby of another, and promotes it. Each call can be repeated. Blocking. */
public final class Mirror {
  private static final long POLL_MILLIS = 100;

  private final Admin admin;

  Mirror(Admin admin) {
    this.admin = admin;
  }

  /** Empty if the cluster has never been a standby. */
  public Optional<MirrorStatus> status() {
    ClusterMap map = admin.topology().map();
    return Optional.ofNullable(MirrorStatus.of(admin.stats(false), map));
  }

  /**
   * Makes this cluster, which must be empty, a standby, and returns once it has reached the
   * primary. If it cannot, it opens again. A standby only takes the servers as its primary's new
   * addresses.
   */
  public MirrorStatus start(List<String> primary, Duration patience) throws InterruptedException {
    if (primary.isEmpty()) {
      throw refusal("name at least one of the primary's nodes");
    }
    primary.forEach(Addresses::parse);
    ClusterMap map = admin.presentTopology().map();
    Closure closure = Closure.of(map);
    if (closure != null && closure != Closure.STANDBY) {
      throw refusal(closure.reason());
    }
    if (Mirroring.of(map) == null) {
      checkEmpty();
    }
    edit(now -> withPrimary(now, primary));
    try {
      if (present().stage() == Stage.UNCHECKED) {
        // A producer may have got in before the cluster was closed.
        checkEmpty();
        edit(now -> now != null && now.stage() == Stage.UNCHECKED ? now.starting() : now);
      }
      MirrorStatus status =
          await(now -> now.state() != State.STARTING || !now.troubles().isEmpty(), patience);
      if (status.state() == State.STARTING) {
        throw refusal(String.join("; ", status.troubles()));
      }
      return status;
    } catch (TidewaterException e) {
      edit(now -> now != null && now.primaryId() != 0 ? now : null);
      throw e;
    }
  }

  private static Mirroring withPrimary(@Nullable Mirroring now, List<String> primary) {
    if (now != null && now.stage() == Stage.PROMOTED) {
      throw refusal(
          "this cluster has been promoted, and is never a standby again; found a new one");
    }
    return now == null ? Mirroring.unchecked(primary) : now.withServers(primary);
  }

  private void checkEmpty() {
    ClusterStats stats = admin.stats(false);
    if (stats.unfinished() + stats.dead() > 0) {
      throw refusal("the cluster has jobs; only an empty one can become a standby");
    }
    if (!stats.shardsMissing().isEmpty() || stats.countsLag() != null) {
      throw refusal("the cluster is not known to be empty, as some shard cannot be counted now");
    }
  }

  /**
   * Has this standby take its primary's place, and returns once it serves. It first closes the
   * primary and fetches the rest, and so loses nothing.
   *
   * @param mayForce whether to go on without a primary that is silent for a few seconds. The result
   *     then has the lag that was lost
   */
  public MirrorStatus promote(boolean mayForce, Duration patience) throws InterruptedException {
    MirrorStatus before = status().orElseThrow(Mirror::noStandby);
    if (before.state() == State.STARTING || before.state() == State.COPYING) {
      throw refusal(
          "some shard has no whole copy of the primary's yet, or does not answer, so nothing could"
              + " be promised; wait until `tidewater mirror status` shows a lag");
    }
    if (before.state() != State.PROMOTED) {
      try {
        edit(now -> now == null ? null : now.promoting(mayForce));
      } catch (TidewaterException e) {
        // The shards that have it need not wait for the others.
        if (!e.code().equals(Failure.NOT_IN_FORCE)) {
          throw e;
        }
      }
    }
    return await(now -> now.state() == State.PROMOTED, patience);
  }

  /**
   * Closes this cluster for good, as a standby has been promoted without it. It can still be read.
   */
  public void closeOldPrimary() {
    ClusterMap map = admin.presentTopology().map();
    if (Closure.of(map) == Closure.STANDBY) {
      throw refusal("this is the standby; send that to the old primary");
    }
    Policy closed = map.policies().get(Replaced.POLICY);
    // Also if it seems closed, as an earlier edit may not yet be in force.
    change(
        Replaced.POLICY,
        closed == null ? Replaced.closingFor(0) : PolicyChange.replacing(closed, closed));
  }

  private Mirroring present() {
    Mirroring now = Mirroring.of(admin.presentTopology().map());
    if (now == null) {
      throw noStandby();
    }
    return now;
  }

  private static TidewaterException noStandby() {
    return refusal("this cluster is no standby; send that to the one that `mirror start` has made");
  }

  /** The control group edits the same policy, so the step is taken anew after each conflict. */
  private void edit(UnaryOperator<@Nullable Mirroring> step) {
    while (true) {
      Policy before = admin.policy(Mirroring.POLICY.queue(), Mirroring.POLICY.type()).own();
      Mirroring after = step.apply(Mirroring.of(before));
      try {
        change(
            Mirroring.POLICY,
            PolicyChange.replacing(before, after == null ? Policy.EMPTY : after.toPolicy()));
        return;
      } catch (TidewaterException e) {
        if (!e.code().equals(PolicyChange.CONFLICT)) {
          throw e;
        }
      }
    }
  }

  private void change(TypeName name, PolicyChange change) {
    admin.changePolicy(name.queue(), name.type(), change);
  }

  private MirrorStatus await(Predicate<MirrorStatus> isDone, Duration patience)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      Optional<MirrorStatus> status = status();
      if (status.isPresent() && isDone.test(status.get())) {
        return status.get();
      }
      if (System.nanoTime() - startNanos > patience.toNanos()) {
        List<String> troubles = status.map(MirrorStatus::troubles).orElse(List.of());
        throw new TidewaterException.Unknown(
            Failure.UNAVAILABLE,
            "it has not ended in time"
                + (troubles.isEmpty() ? "" : ": " + String.join("; ", troubles)),
            null);
      }
      Thread.sleep(POLL_MILLIS);
    }
  }
}

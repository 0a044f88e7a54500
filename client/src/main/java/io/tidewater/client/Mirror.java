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
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Makes a cluster the standby of another, and promotes it. Each call can be repeated. Blocking. */
public final class Mirror {
  /** The code of the error with which a promotion that would lose jobs is refused. */
  public static final String CANNOT_PROMOTE = "cannot_promote";

  private static final long POLL_MILLIS = 100;

  /** A failover at either cluster is over by then. */
  private static final long OBSTACLE_MILLIS_MAX = 3_000;

  private static final String GIVEN_UP =
      "somebody has given the promotion up, or opened the primary";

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
    Mirroring before = Mirroring.of(map);
    if (before == null) {
      checkEmpty();
    } else if (before.follows()) {
      return readdress(before.servers(), primary, patience);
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

  private MirrorStatus readdress(List<String> old, List<String> primary, Duration patience)
      throws InterruptedException {
    edit(now -> withPrimary(now, primary));
    MirrorStatus status = await(now -> !present().trouble().equals(Mirroring.UNTRIED), patience);
    String trouble = present().trouble();
    if (trouble.startsWith(Mirroring.UNREACHABLE)) {
      edit(now -> withPrimary(now, old));
      throw refusal(trouble + "; the standby keeps its earlier addresses");
    }
    return status().orElse(status);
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
    if (stats.finished().records() > 0) {
      throw refusal("the cluster keeps finished jobs; only an empty one can become a standby");
    }
    if (!stats.shardsMissing().isEmpty() || stats.countsLag() != null) {
      throw refusal("the cluster is not known to be empty, as some shard cannot be counted now");
    }
  }

  /**
   * Has this standby take its primary's place, and returns once it serves. It waits until it has
   * caught up, closes the primary and fetches the rest, and so loses nothing. If something is in
   * the way, or its patience ends, it gives the promotion up and throws.
   */
  public MirrorStatus promote(Duration patience) throws InterruptedException {
    long startNanos = System.nanoTime();
    MirrorStatus before = promotable();
    if (before.state() == State.PROMOTED) {
      return before;
    }
    if (before.state() == State.FOLLOWING && !before.obstacles().isEmpty()) {
      MirrorStatus checked = watch(now -> now.obstacles().isEmpty(), startNanos, patience);
      if (!checked.obstacles().isEmpty()) {
        throw hindered("the standby is not promoted: " + reasonOf(checked));
      }
    }
    editPromotion(now -> now.promoting(now.mayForce()));
    MirrorStatus last =
        watch(
            now -> now.state() == State.PROMOTED || present().stage() == Stage.FOLLOWING,
            startNanos,
            patience);
    if (last.state() == State.PROMOTED) {
      return last;
    }
    if (present().stage() == Stage.FOLLOWING) {
      throw refusal(GIVEN_UP);
    }
    // Somebody may have forced it meanwhile.
    editPromotion(now -> now.mayForce() ? now : now.abandoned());
    if (present().stage() != Stage.FOLLOWING) {
      return await(now -> now.state() == State.PROMOTED, patience);
    }
    MirrorStatus after =
        watch(now -> !isReopening(now), System.nanoTime(), Duration.ofMillis(OBSTACLE_MILLIS_MAX));
    throw hindered(
        "the promotion was given up: %s. %s"
            .formatted(
                reasonOf(last),
                isReopening(after)
                    ? "If it has closed the primary, the standby opens that as soon as it reaches it"
                    : "The primary is as it was before"));
  }

  /**
   * As {@code promote(patience)}, but it is neither refused nor given up.
   *
   * @param forces whether to go on without the primary, if the promotion does not end in a few
   *     seconds. The result then has the lag that was lost. Otherwise it waits for the primary, and
   *     goes on doing so when the patience has ended
   */
  public MirrorStatus promote(boolean forces, Duration patience) throws InterruptedException {
    if (promotable().state() != State.PROMOTED) {
      editPromotion(now -> now.promoting(forces));
    }
    MirrorStatus last =
        await(
            now -> now.state() == State.PROMOTED || present().stage() == Stage.FOLLOWING, patience);
    if (last.state() != State.PROMOTED) {
      throw refusal(GIVEN_UP);
    }
    return last;
  }

  /** Gives up a promotion that has not ended, and returns once the primary is open again. */
  public MirrorStatus abandon(Duration patience) throws InterruptedException {
    editPromotion(Mirroring::abandoned);
    if (present().stage() == Stage.PROMOTED) {
      throw refusal("the promotion has ended, and cannot be undone");
    }
    return await(now -> !isReopening(now), patience);
  }

  private MirrorStatus promotable() {
    MirrorStatus status = status().orElseThrow(Mirror::noStandby);
    if (status.state() == State.STARTING || status.state() == State.COPYING) {
      throw refusal(
          "some shard has no whole copy of the primary's yet, or does not answer, so nothing could"
              + " be promised; wait until `tidewater mirror status` shows a lag");
    }
    return status;
  }

  private void editPromotion(UnaryOperator<Mirroring> step) {
    try {
      edit(now -> now == null ? null : step.apply(now));
    } catch (TidewaterException e) {
      // Control acts on it as soon as it is stored.
      if (!e.code().equals(Failure.NOT_IN_FORCE)) {
        throw e;
      }
    }
  }

  /** Returns the status once it is done, an obstacle has lasted, or the patience has ended. */
  private MirrorStatus watch(Predicate<MirrorStatus> isDone, long startNanos, Duration patience)
      throws InterruptedException {
    long clearAtNanos = System.nanoTime();
    while (true) {
      MirrorStatus status = status().orElseThrow(Mirror::noStandby);
      long now = System.nanoTime();
      clearAtNanos = status.obstacles().isEmpty() ? now : clearAtNanos;
      if (isDone.test(status)
          || now - clearAtNanos > TimeUnit.MILLISECONDS.toNanos(OBSTACLE_MILLIS_MAX)
          || now - startNanos > patience.toNanos()) {
        return status;
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  private static TidewaterException hindered(String reason) {
    return new TidewaterException.NotDone(CANNOT_PROMOTE, reason);
  }

  /** The map that a status was made from may be older than the edit. */
  private boolean isReopening(MirrorStatus status) {
    return status.state() == State.PROMOTING || present().trouble().equals(Mirroring.REOPENING);
  }

  private static String reasonOf(MirrorStatus status) {
    return status.obstacles().isEmpty()
        ? "the standby did not catch up in the time that it was given"
        : String.join("; ", status.obstacles());
  }

  /**
   * Closes this cluster for good, as a standby has been promoted without it. It can still be read.
   */
  public void closeOldPrimary() {
    repeatAfterConflicts(this::closeAsItIsNow);
  }

  private void closeAsItIsNow() {
    ClusterMap map = admin.presentTopology().map();
    if (Closure.of(map) == Closure.STANDBY) {
      throw refusal("this is the standby; send that to the old primary");
    }
    Policy closed = map.policies().get(Replaced.POLICY);
    // Also if it seems closed, as an earlier edit may not yet be in force.
    change(
        Replaced.POLICY,
        closed == null
            ? Replaced.changing(map, Replaced.BY_OPERATOR)
            : PolicyChange.replacing(closed, closed));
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
    repeatAfterConflicts(() -> {
      Policy before = admin.policy(Mirroring.POLICY.queue(), Mirroring.POLICY.type()).own();
      Mirroring after = step.apply(Mirroring.of(before));
      change(
          Mirroring.POLICY,
          PolicyChange.replacing(before, after == null ? Policy.EMPTY : after.toPolicy()));
    });
  }

  private static void repeatAfterConflicts(Runnable readAndChange) {
    while (true) {
      try {
        readAndChange.run();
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

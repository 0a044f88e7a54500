package io.tidewater.control;

import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.mirror.CopyProgress;
import io.tidewater.protocol.mirror.Mirroring;
import io.tidewater.protocol.mirror.Mirroring.Stage;
import io.tidewater.protocol.mirror.Primary;
import io.tidewater.protocol.mirror.Replaced;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Closes a standby's primary once the rest can be fetched, and ends the promotion once every shard
 * has it. Until then the promotion can be given up, and this opens the primary again.
 */
final class Promotion {
  /** How long a forced promotion tries to lose nothing. */
  private static final long FORCE_MILLIS = 5_000;

  /** Likewise, if the primary is silent. It outlasts a failover of that one's control group. */
  private static final long FORCE_MILLIS_IF_SILENT = 3_000;

  private final Primary primary;
  private final Roster roster;
  private final Clock clock;
  private long forcedAtMillis = Long.MAX_VALUE;
  private boolean isEditing;

  Promotion(Primary primary, Roster roster, Clock clock) {
    this.primary = primary;
    this.roster = roster;
    this.clock = clock;
  }

  /** {@code source} is the latest that is known of the primary's maps. */
  Mirroring advance(Mirroring mirroring, ClusterMap own, ClusterMap source, boolean isSilent) {
    boolean isPromoting = mirroring.stage() == Stage.PROMOTING;
    long now = clock.monotonicMillis();
    forcedAtMillis =
        isPromoting && mirroring.mayForce() ? Math.min(forcedAtMillis, now) : Long.MAX_VALUE;
    if (!isPromoting) {
      if (isOwn(Replaced.of(source), mirroring, own)) {
        edit(mirroring, source, null);
      }
      return mirroring;
    }
    Mirroring next = source.version() == 0 ? mirroring : close(mirroring, own, source);
    boolean isOverdue = now - forcedAtMillis > (isSilent ? FORCE_MILLIS_IF_SILENT : FORCE_MILLIS);
    return next.stage() == Stage.PROMOTING && isOverdue ? next.promoted(/* hasAll= */ false) : next;
  }

  /** A promotion that has ended stops saying that it lost nothing, once the primary is open. */
  static Mirroring recheck(Mirroring promoted, ClusterMap source) {
    long closedIn = promoted.closedInVersion();
    return closedIn != 0 && source.version() >= closedIn && !Replaced.isClosed(source)
        ? promoted.overtaken()
        : promoted;
  }

  /**
   * Whether this standby has closed the primary. A deposed leader must leave a later promotion's
   * closing alone.
   */
  private static boolean isOwn(@Nullable Replaced closing, Mirroring mirroring, ClusterMap own) {
    return closing != null
        && closing.successor() == own.clusterId()
        && closing.attempt() <= mirroring.attempt();
  }

  private Mirroring close(Mirroring mirroring, ClusterMap own, ClusterMap source) {
    var wanted = new Replaced(own.clusterId(), mirroring.attempt());
    Replaced found = Replaced.of(source);
    long closedIn = mirroring.closedInVersion();
    if (wanted.equals(found)) {
      if (closedIn == 0) {
        return mirroring.closedIn(source.version());
      }
      boolean hasAll =
          source.version() >= closedIn
              && mirroring.settingsVersion() >= source.version()
              && hasSameRanges(own, source)
              && holdsForAll(own, shard -> shard.closedInVersion() >= closedIn);
      return hasAll ? mirroring.promoted(/* hasAll= */ true) : mirroring;
    }
    if (closedIn != 0) {
      // An operator has opened the primary, so the shards' snapshots are not its last.
      return source.version() >= closedIn && !mirroring.mayForce()
          ? mirroring.abandoned()
          : mirroring;
    }
    boolean isReady =
        mirroring.trouble().isEmpty()
            && hasSameRanges(own, source)
            && holdsForAll(own, CopyProgress::keepsUp);
    if (found == null ? isReady || mirroring.mayForce() : isOwn(found, mirroring, own)) {
      edit(mirroring, source, wanted);
    }
    return mirroring;
  }

  /** A closed primary's last splits must be followed first, as nothing does that afterwards. */
  private static boolean hasSameRanges(ClusterMap own, ClusterMap source) {
    return own.coversAllHashes()
        && source.forming().isEmpty()
        && source.shards().size() == own.shards().size();
  }

  private boolean holdsForAll(ClusterMap own, Predicate<CopyProgress> test) {
    var leaders = roster.reportsOfLeaders(own, clock.monotonicMillis());
    return own.shards().stream()
        .map(shard -> leaders.get(shard.id()))
        .allMatch(led -> led != null && led.copy() != null && test.test(led.copy()));
  }

  private void edit(Mirroring mirroring, ClusterMap source, @Nullable Replaced wanted) {
    if (!isEditing) {
      isEditing = true;
      primary.changeClosing(mirroring, Replaced.changing(source, wanted), () -> isEditing = false);
    }
  }
}

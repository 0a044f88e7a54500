package io.tidewater.log.mirror;

import io.tidewater.consensus.Group;
import io.tidewater.consensus.Room;
import io.tidewater.log.copy.PageInParts;
import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.mirror.MirrorPage.Moment;
import io.tidewater.log.mirror.Puller.Arrived;
import io.tidewater.log.store.Damage;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Mirrored;
import io.tidewater.log.store.entry.Mirrored.Snapshot;
import io.tidewater.log.store.entry.Note;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Hashes;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.mirror.CopyProgress;
import io.tidewater.protocol.mirror.Mirroring;
import io.tidewater.protocol.mirror.Primary;
import io.tidewater.protocol.mirror.ShardCopy;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leads a standby's shard for one term, from one snapshot of the primary's to the next. New records
 * are logged as they come, and are tentative. Changes to older ones are staged. One entry then
 * makes both count, so at any time the shard can be opened as the primary's once was.
 */
public final class StandbyShard {
  /** A promotion closes the primary only once no shard is further behind than this. */
  private static final long KEEPING_UP_MILLIS_MAX = 5_000;

  private static final Logger LOG = LoggerFactory.getLogger(StandbyShard.class);

  private final ShardLeader leader;
  private final Group group;
  private final ShardStore store;
  private final Damage damage;
  private final Primary primary;
  private final Clock clock;
  private final int entryBytes;
  private final StagedDeltas deltas;
  private @Nullable Puller puller;
  private boolean isBusy;
  private boolean isSplitting;
  private boolean isOpening;
  private boolean lacksRoom;

  /** See {@link CopyProgress#closedInVersion}. */
  private long closedInVersion;

  /** How many more records the staged deltas remove than have come with them. */
  private long freedRecords;

  public StandbyShard(
      ShardLeader leader,
      Group group,
      Damage damage,
      Primary primary,
      Platform platform,
      int entryBytes) {
    this.leader = leader;
    this.group = group;
    this.damage = damage;
    this.primary = primary;
    this.entryBytes = entryBytes;
    store = leader.store();
    clock = platform.clock();
    deltas = new StagedDeltas(leader, platform.random(), entryBytes);
  }

  /** Whether a shard is still to be led by this class, and serves no client. */
  public static boolean isNeededBy(ShardStore store, @Nullable Mirroring mirroring) {
    Mirrored state = store.notes().mirrored();
    return state.equals(Mirrored.NOTHING)
        ? mirroring != null && mirroring.follows() && store.shard() >= mirroring.firstShard()
        : state.openedAtMillis() == 0;
  }

  /** A split's child could not take over what is staged. */
  public boolean maySplit() {
    return isSplitting && !isBusy && state().staged().isEmpty();
  }

  /** Null for a shard that was never a standby's. Only a leader has a {@code copier}. */
  public static @Nullable ShardCopy statsOf(
      ShardStore store, @Nullable StandbyShard copier, @Nullable Mirroring mirroring) {
    Mirrored state = store.notes().mirrored();
    return copier == null && state.equals(Mirrored.NOTHING)
        ? null
        : new ShardCopy(
            state.snapshot().asOfMillis(),
            state.snapshot().isLast() && mirroring != null && mirroring.needsLast(),
            state.openedAtMillis(),
            copier == null ? "" : copier.trouble());
  }

  public CopyProgress progress() {
    boolean keepsUp =
        puller != null
            && trouble().isEmpty()
            && clock.wallMillis() - state().snapshot().asOfMillis() <= KEEPING_UP_MILLIS_MAX;
    boolean mustSplit = puller != null && puller.trouble().contains(Ask.MUST_SPLIT);
    boolean isWhole = !deltas.isWaitingForRepair() && !store.hasDamage();
    return new CopyProgress(keepsUp, mustSplit, isWhole ? closedInVersion : 0);
  }

  private String trouble() {
    if (deltas.isWaitingForRepair()) {
      return "a record of its changes is damaged; if no peer mends that, found a new standby";
    }
    if (lacksRoom) {
      return "the standby has no room for more jobs; raise its disk quota, or add nodes";
    }
    String ofPulls = puller == null ? "" : puller.trouble();
    return ofPulls.isEmpty() && store.hasDamage()
        ? "it has damaged jobs, and asks the primary for them; if this lasts, see `tidewater status` there"
        : ofPulls;
  }

  /** Takes the next step, if the last has ended. */
  public void advance(Mirroring mirroring) {
    Mirrored state = state();
    // A split that begins after the promotion is none of the primary's, and waits until the shard
    // opens.
    isSplitting =
        (mirroring.follows() && leader.topology().isSplitting(store.shard()))
            || leader.hashRange().awaitsHeir();
    if (isSplitting) {
      puller = null;
    } else if (puller != null && !isOpening) {
      puller.askIfDue(mirroring, (cursor, size) -> request(mirroring, cursor, size));
    }
    if (isBusy || !leader.canLogCopies() || state.openedAtMillis() != 0) {
      return;
    }
    isOpening |= mayOpen(mirroring, state.snapshot());
    if (state.isSnapshotStaged()) {
      if (!deltas.isWaitingForRepair()) {
        isBusy = true;
        deltas.applyNext(state, this::endStep);
      }
    } else if (!state.staged().isEmpty() && (puller == null || isOpening)) {
      // Only the leader that staged them knew how far they go.
      LOG.debug("shard {} drops deltas that lead to no snapshot", store.shard());
      log(state.withStaged(List.of()), state.staged().stream().mapToLong(n -> n).toArray());
    } else if (isOpening) {
      open(state);
    } else if (puller == null) {
      puller = isSplitting ? null : newPuller(state);
    } else {
      takePage(puller, mirroring, state);
    }
  }

  private Mirrored state() {
    return store.notes().mirrored();
  }

  private Puller newPuller(Mirrored state) {
    var cursor =
        new Cursor(
            state.source(),
            store.nextSequence(),
            store.finished().nextNumber(),
            state.snapshot().index(),
            0,
            0);
    var size = new PageSize(Ask.recordBytesMax(store, leader.topology().map()), 4 * entryBytes);
    return new Puller(primary, clock, cursor, size);
  }

  private ShardRequest.Pull request(Mirroring mirroring, Cursor cursor, PageSize size) {
    Hashes own = leader.hashRange().served();
    Mirrored state = state();
    long savedIndex =
        Objects.equals(cursor.source(), state.source()) ? state.snapshot().index() : 0;
    var ask =
        new Ask(
            cursor,
            own.last(),
            savedIndex,
            size.recordBytes(),
            size.deltaBytes(),
            savedIndex == 0 ? null : state.snapshot().asOfMillis(),
            store.hasDamage() ? damage.wanted(Ask.DAMAGED_MAX) : null);
    return new ShardRequest.Pull(
        0,
        0,
        mirroring.primaryId(),
        leader.topology().map().clusterId(),
        own.first(),
        Ask.CODEC.encode(ask.withoutExtensions()),
        leader.topology().map().formatVersion(),
        Ask.CODEC.encode(ask));
  }

  private void takePage(Puller pages, Mirroring mirroring, Mirrored state) {
    Arrived next = pages.peek();
    if (next == null || group.majorityRoom() == Room.RECLAIMING) {
      return;
    }
    if (next.page().mends() != null) {
      next.page().mends().forEach(damage::mend);
    }
    Moment moment = next.page().moment();
    if (moment != null
        && mirroring.follows()
        && mirroring.settingsVersion() < moment.mapVersion()) {
      // The lag speaks for the settings too.
      return;
    }
    lacksRoom = !hasRoomFor(next);
    if (lacksRoom && isBehindOnFinished(next, state)) {
      pages.takeOnlyFinished(next);
      isBusy = true;
      leader.proposeImport(List.of(), Changes.ofNotes(next.page().finished()), this::endStep);
    } else if (lacksRoom) {
      LOG.debug("shard {} has no room for a page", store.shard());
      pages.refuse(next);
    } else {
      pages.take();
      log(next, state);
    }
  }

  /** No delta comes until those are level, and they have a room of their own. */
  private static boolean isBehindOnFinished(Arrived next, Mirrored state) {
    Cursor after = next.page().next();
    return next.page().delta() == null
        && after.finishedBelow() > next.from().finishedBelow()
        && Objects.equals(after.source(), state.source());
  }

  /** A full standby takes what leaves it with fewer jobs, or it could never follow a drain. */
  private boolean hasRoomFor(Arrived next) {
    byte[] delta = next.page().delta();
    if (group.majorityRoom() == Room.AVAILABLE) {
      return true;
    }
    if (delta == null) {
      return false;
    }
    int removed = Delta.CODEC.decode(delta).removalsFrom(store, 1 << 20).length;
    long freed = freedRecords + removed - next.records().size();
    if (freed >= 0) {
      freedRecords = next.page().moment() == null ? freed : 0;
    }
    return freed >= 0;
  }

  private void log(Arrived arrived, Mirrored before) {
    MirrorPage page = arrived.page();
    Mirrored after = before.from(Objects.requireNonNull(page.next().source()));
    List<byte[]> records = new ArrayList<>(arrived.records());
    List<JobRef> statuses = new ArrayList<>(page.statuses());

    if (page.delta() != null) {
      after = deltas.stage(page.delta(), page.spare(), after, records, statuses);
    }
    if (!after.equals(before)) {
      // A later leader must know whose records these are, and which hold deltas, if only some are
      // logged.
      leader.proposeImport(List.of(), Changes.ofNotes(List.of(after)), () -> {});
    }
    if (page.moment() != null) {
      after =
          after.reaching(
              new Snapshot(
                  page.next().haveBelow(),
                  page.next().sinceIndex(),
                  arrived.askedAtMillis(),
                  page.moment().isLast()));
    }
    List<Note> notes = new ArrayList<>(page.finished());
    notes.add(after);
    isBusy = true;
    var changes = new Changes(statuses, new long[0], null, page.next().haveBelow());
    Moment moment = page.moment();
    Runnable committed =
        () -> {
          if (moment != null) {
            closedInVersion = moment.isLast() ? moment.mapVersion() : 0;
          }
          endStep();
        };
    PageInParts.propose(leader, records, changes.withNotes(notes), entryBytes, committed);
  }

  private static boolean mayOpen(Mirroring mirroring, Snapshot snapshot) {
    return mirroring.stage() == Mirroring.Stage.PROMOTED
        && snapshot.asOfMillis() != 0
        && (snapshot.isLast() || !mirroring.needsLast());
  }

  /** Tentative records go first. A split's child must take them and the state alike. */
  private void open(Mirrored state) {
    if (leader.hashRange().awaitsHeir()) {
      return;
    }
    long[] tentative =
        new Sequences(store)
            .list(Sequences.Kind.ALL, state.snapshot().below(), Long.MAX_VALUE, entryBytes / 8);
    if (tentative.length > 0) {
      LOG.debug("shard {} removes tentative records", store.shard());
      log(state, tentative);
    } else {
      LOG.info("shard {} is promoted", store.shard());
      leader.enforceMap(leader.topology().map().version());
      log(state.openedAt(clock.wallMillis()), new long[0]);
    }
  }

  private void log(Mirrored state, long[] removed) {
    isBusy = true;
    var changes = new Changes(List.of(), removed, null, 0).withNotes(List.of(state));
    leader.proposeImport(List.of(), changes, this::endStep);
  }

  private void endStep() {
    isBusy = false;
  }
}

package io.tidewater.log.copy;

import io.tidewater.consensus.Group;
import io.tidewater.consensus.SpaceAdmission;
import io.tidewater.log.copy.LogMessage.Page;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.checkpoint.Checkpointer;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.EntryBuilder;
import io.tidewater.log.store.entry.Note;
import io.tidewater.platform.Platform;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Levels a replica that the leader's log no longer reaches, by fetching only what it missed.
 * Consensus sees a replica that is merely behind until the whole state is on its disk. Stopping
 * halfway is harmless, because entries are blind writes.
 */
public final class CatchUp {
  private static final long GIVE_UP_MILLIS = 3_000;
  private static final long FULL_REST_MILLIS = 500;
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);

  private final int shard;
  private final ShardStore store;
  private final Group group;
  private final Checkpointer checkpointer;
  private final Platform platform;
  private final BooleanSupplier hasMemory;
  private final SpaceAdmission admission;
  private @Nullable Pass pass;
  private int source;
  private boolean hasAllJobs;
  private long wantedUntilMillis;
  private long restUntilMillis = Long.MIN_VALUE;

  public CatchUp(
      int shard,
      ShardStore store,
      Group group,
      Checkpointer checkpointer,
      Platform platform,
      BooleanSupplier hasMemory,
      SpaceAdmission admission) {
    this.admission = admission;
    this.shard = shard;
    this.store = store;
    this.group = group;
    this.checkpointer = checkpointer;
    this.platform = platform;
    this.hasMemory = hasMemory;
  }

  /** Must be repeated for as long as it is wanted. */
  public void from(int leader) {
    long now = platform.clock().monotonicMillis();
    source = leader;
    wantedUntilMillis = now + GIVE_UP_MILLIS;
    boolean installing = checkpointer.isInstalling() && !checkpointer.isOutOfSpace();
    if (pass == null && !installing && now >= restUntilMillis) {
      LOG.debug("shard {} is catching up from node {}", shard, leader);
      checkpointer.install(null);
      pass = new Pass(store, platform, group.applied().index());
      hasAllJobs = true;
    }
  }

  /** The log has moved on, and its entries may be older than what a pass has fetched. */
  public void abandon() {
    pass = null;
    checkpointer.install(null);
  }

  public void tick() {
    if (pass != null && platform.clock().monotonicMillis() > wantedUntilMillis) {
      pass = null;
    }
    if (pass != null) {
      // Jobs that are saved already may use the reserve, or a full shard could lose its majority.
      hasAllJobs &= !checkpointer.isOutOfSpace();
      if ((hasMemory.getAsBoolean()
              && !store.isBehindOnErrors()
              && !store.sqsCalls().isBehind()
              && !store.finished().isBehind()
              && !checkpointer.isBehindOnStatuses())
          || !hasAllJobs) {
        pass.ask(source, shard, shard, hasAllJobs, 0, false);
      }
    }
  }

  public void receive(LogMessage.PagesSent sent) {
    if (pass != null) {
      pass.receive(sent);
    }
  }

  public void receive(Page page) {
    Pass current = pass;
    if (current == null
        || !current.awaits(page)
        || page.place().index() <= group.applied().index()) {
      return;
    }
    if (!page.records().isEmpty() && !admission.hasRoom()) {
      hasAllJobs = false;
      current.askAgainWithin(0);
      return;
    }
    List<Note> ending = page.ending();
    EntryBuilder entry = new EntryBuilder();
    page.records().forEach(entry::addRecord);
    // A pass that only learns what has finished waits for no memory, so it must take none.
    boolean takesStatuses = hasAllJobs || !page.records().isEmpty();
    Changes changes =
        new Changes(
                takesStatuses ? page.statuses() : List.of(),
                current.advance(page),
                ending == null || !hasAllJobs ? null : page.range(),
                page.to())
            .withNotes(page.notes());
    if (ending != null) {
      changes = changes.withNotes(store.notes().tombstones()).withNotes(ending);
    }
    store.applyFromPeer(entry.finish(changes), group.applied().index() + 1, page.newestIndex());
    if (ending == null) {
      tick();
    } else if (hasAllJobs) {
      LOG.debug("shard {} has fetched all that it missed", shard);
      checkpointer.install(current.place());
      pass = null;
    } else {
      restUntilMillis = platform.clock().monotonicMillis() + FULL_REST_MILLIS;
      pass = null;
    }
  }
}

package io.tidewater.log.copy;

import io.tidewater.log.copy.LogMessage.Page;
import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.log.store.entry.Note;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the child of a split from its parent, through the child's own log. Passes repeat, each
 * shorter than the last, until one finds that the parent had already stopped serving the range.
 *
 * <p>Each page waits for the parent's reads and the child's commit. So pages grow while new jobs
 * come nearly as fast as the pass goes, and are largest once the range is stopped.
 */
public final class SplitImport {
  private static final long SHORT_PASS_MILLIS = 300;
  private static final long HURRIED_ASK_MILLIS = 50;

  /** For this long the parent may yet stop, because the child's last leader asked it to. */
  private static final long INHERITED_ASK_MILLIS = 3_000;

  private static final int PASSES_BEFORE_GIVING_AWAY_MAX = 20;
  private static final int SCALE_MAX = 8;
  private static final Logger LOG = LoggerFactory.getLogger(SplitImport.class);

  private final ShardLeader child;
  private final ClusterMap.Split split;
  private final Platform platform;
  private final int entryBytes;
  private final long startMillis;
  private Pass pass;
  private long passStartMillis;
  private int passes;
  private int scale = 1;
  private long parentEnd = Long.MAX_VALUE;
  private boolean giveAway;
  private boolean parentHasStopped = true;
  private boolean committing;
  private int parentLeader;
  private long heardAtMillis;
  private long movedAtMillis;

  public SplitImport(ShardLeader child, ClusterMap.Split split, Platform platform, int entryBytes) {
    this.entryBytes = entryBytes;
    this.child = child;
    this.split = split;
    this.platform = platform;
    pass = new Pass(child.store(), platform, child.store().notes().importedIndex());
    startMillis = platform.clock().monotonicMillis();
    passStartMillis = startMillis;
    heardAtMillis = startMillis;
  }

  public void tick(List<Integer> parentReplicas) {
    long now = platform.clock().monotonicMillis();
    if (committing || !child.canImport()) {
      heardAtMillis = now;
      return;
    }
    // A parent that returns from a loss should go on serving while a fresh child is filled.
    giveAway &= now - movedAtMillis < INHERITED_ASK_MILLIS;
    boolean searching = parentLeader == 0 || now - heardAtMillis > SHORT_PASS_MILLIS;
    parentLeader = parentLeader != 0 ? parentLeader : parentReplicas.getFirst();
    ask();
    if (searching) {
      // Only the leader answers. Trying each in turn would leave a stopped range unserved.
      pass.askOthers(parentReplicas);
      heardAtMillis = now;
    }
  }

  private void ask() {
    if (child.canImport()) {
      pass.scaleBy(scale);
      boolean takesOver = giveAway && child.majorityHasRoom();
      pass.ask(parentLeader, split.parent(), split.child(), true, split.firstHash(), takesOver);
    }
  }

  public void receive(LogMessage.PagesSent sent) {
    pass.receive(sent);
  }

  public void receive(int from, Page page) {
    if (!pass.awaits(page)) {
      return;
    }
    parentLeader = from;
    movedAtMillis = platform.clock().monotonicMillis();
    boolean stopped = page.range() != null && page.range().lastHash() < split.firstHash();
    if (!stopped && !child.majorityHasRoom()) {
      // Only a stopped parent's jobs may use the reserve, as they cannot drain until they are here.
      heardAtMillis = platform.clock().monotonicMillis();
      if (giveAway || heardAtMillis - startMillis < INHERITED_ASK_MILLIS) {
        pass.askAgainWithin(HURRIED_ASK_MILLIS);
      }
      return;
    }
    parentHasStopped &= stopped;
    rescale(page, stopped);
    List<Note> ending = page.ending();
    boolean opens = ending != null && parentHasStopped;
    Changes changes =
        new Changes(page.statuses(), pass.advance(page), opens ? rangeAfter(page) : null, page.to())
            .withNotes(page.notes())
            .withNotes(opens ? Objects.requireNonNull(ending) : List.of());
    // The parent may still have jobs that an earlier split took.
    List<byte[]> records =
        page.records().stream()
            .filter(record -> JobRecords.hashAt(record, 0) <= split.lastHash())
            .toList();
    committing = true;
    Runnable next = ending == null || opens ? () -> committed(false, opens) : this::notePassEnded;
    PageInParts.propose(child, records, changes, entryBytes, next);
  }

  private void rescale(Page page, boolean stopped) {
    long passed = page.to() - page.from();
    long added = page.end() - parentEnd;
    parentEnd = page.end();
    if (stopped) {
      scale = SCALE_MAX;
    } else if (2 * added > passed) {
      scale = Math.min(2 * scale, SCALE_MAX);
    } else if (8 * added < passed) {
      scale = Math.max(scale / 2, 1);
    }
  }

  /** Or a new leader would read every status again, perhaps with the range stopped. */
  private void notePassEnded() {
    Changes note = Changes.ofNotes(List.of(new Note.Imported(pass.place().index())));
    child.proposeImport(List.of(), note, () -> committed(true, false));
  }

  private Changes.Range rangeAfter(Page last) {
    return Objects.requireNonNull(last.range()).part(split.firstHash(), split.lastHash());
  }

  private void committed(boolean passEnded, boolean opened) {
    committing = false;
    if (opened) {
      LOG.info("shard {} has taken over part of shard {}", split.child(), split.parent());
    } else if (passEnded) {
      long now = platform.clock().monotonicMillis();
      giveAway |=
          now - passStartMillis < SHORT_PASS_MILLIS || ++passes >= PASSES_BEFORE_GIVING_AWAY_MAX;
      pass = new Pass(child.store(), platform, pass.place().index());
      passStartMillis = now;
      parentHasStopped = true;
    } else {
      ask();
    }
    heardAtMillis = platform.clock().monotonicMillis();
    movedAtMillis = heardAtMillis;
  }
}

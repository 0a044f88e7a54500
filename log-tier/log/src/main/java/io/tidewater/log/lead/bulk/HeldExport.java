package io.tidewater.log.lead.bulk;

import io.tidewater.log.lead.CurrentJob;
import io.tidewater.log.lead.Lookups;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.bulk.Sweeps.Cursor;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.Finished;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Note;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.batch.BatchFacts;
import io.tidewater.protocol.batch.PartBlock;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest.HoldForBackup;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One step of a backup's reading, which gives records as they were at its cut. The cut has
 * committed, so only applied state counts.
 */
public final class HeldExport {
  private static final int RECORDS_PER_STEP_MAX = 1_024;

  private final ShardStore store;
  private final StoreReads reads;
  private final Proposals proposals;
  private final Lookups lookups;
  private final SweepStep step;
  private final Cursor cursor;
  private final long cut;
  private final int stepBytes;

  HeldExport(
      ShardStore store,
      Proposals proposals,
      Lookups lookups,
      SweepStep step,
      Cursor cursor,
      int stepBytes) {
    this.store = store;
    this.proposals = proposals;
    this.lookups = lookups;
    this.step = step;
    this.cursor = cursor;
    this.stepBytes = stepBytes;
    reads = new StoreReads(store);
    cut = Objects.requireNonNull(cursor.cut());
  }

  /** For the records, or those of finished jobs, below a number. */
  public static byte[] cursorOf(long cut, long below) {
    return Sweeps.CURSOR.encode(new Cursor(0, below, null, null, cut));
  }

  /** The first number that is yet to be read. */
  public static long nextOf(byte[] cursor) {
    return Sweeps.CURSOR.decode(cursor).from();
  }

  void take() {
    if (!mayGoOn()) {
      return;
    }
    if (isOfFinished()) {
      store.finished().export(cursor.from(), stepBytes, step.nowMillis(), this::replyWithFinished);
      return;
    }
    int count = Math.clamp(step.request().limit(), 1, RECORDS_PER_STEP_MAX);
    long[] listed =
        new Sequences(store)
            .list(Sequences.Kind.ALL, Math.max(0, cursor.from()), cursor.to(), count);
    long next = listed.length < count ? cursor.to() : listed[count - 1] + 1;
    reads.find(
        listed,
        found -> {
          // A record can be loaded only in the callback that found it, so all are found again.
          long[] wanted =
              LongStream.concat(
                      LongStream.of(listed),
                      found.values().stream()
                          .flatMap(record -> payloadsAndBlocksOf(record.asAt(cut)))
                          .mapToLong(Long::longValue))
                  .sorted()
                  .distinct()
                  .toArray();
          if (wanted.length == listed.length) {
            load(listed, next, found);
          } else {
            reads.find(wanted, all -> load(listed, next, all));
          }
        });
  }

  private boolean isOfFinished() {
    return step.request().operation() == Operation.EXPORT_FINISHED;
  }

  /** If not, it ends the call. It is asked after each read, during which the hold may end. */
  private boolean mayGoOn() {
    Note.BackupHold hold = proposals.notes().backupHold(cut);
    if (!step.hasSameRange()) {
      step.call().redirect();
    } else if (!hold.exists() || (!isOfFinished() && cursor.from() < hold.fromSequence())) {
      var refusal =
          new Refusal.Rejected(step.call().id(), HoldForBackup.LAPSED, HoldForBackup.LAPSED_REASON);
      // A deposed leader may not have heard of the hold.
      proposals.afterCommit(() -> step.call().reply(refusal));
    } else {
      return true;
    }
    return false;
  }

  private static Stream<Long> payloadsAndBlocksOf(JobRef job) {
    return Stream.concat(Stream.ofNullable(job.version()), job.facts().blockRecords().stream());
  }

  private void load(long[] listed, long end, Map<Long, JobRef> found) {
    Map<Long, JobRef> atCut = new HashMap<>();
    found.forEach((sequence, record) -> atCut.put(sequence, record.asAt(cut)));
    List<CurrentJob> chosen = new ArrayList<>();
    long next = end;
    long bytes = 0;
    for (long sequence : listed) {
      if (bytes >= stepBytes) {
        next = sequence;
        break;
      }
      JobRef job = atCut.get(sequence);
      CurrentJob whole = job == null ? null : new CurrentJob(job, atCut.get(job.newestSequence()));
      if (whole != null && step.selects(whole)) {
        chosen.add(whole);
        bytes += whole.length() + BatchSweeps.bytesToExport(whole.job());
      }
    }
    byte[] rest = cursorFrom(next);
    if (mayGoOn()) {
      lookups.view(
          step.call(),
          chosen,
          "",
          /* exports= */ true,
          views -> {
            if (mayGoOn()) {
              lookups.reply(
                  step.call(), views.stream().map(view -> withBlocks(view, atCut)).toList(), rest);
            }
          });
    }
  }

  /** A block whose only copy is ruined is not found, and its parts are then awaited again. */
  private static JobView withBlocks(JobView view, Map<Long, JobRef> atCut) {
    BatchFacts facts = view.facts();
    if (facts == null) {
      return view;
    }
    List<PartBlock> blocks = new ArrayList<>(facts.blocks());
    facts.blockRecords().stream()
        .map(atCut::get)
        .filter(Objects::nonNull)
        .forEach(record -> blocks.addAll(record.facts().blocks()));
    blocks.sort(Comparator.comparingInt(PartBlock::index));
    return view.with(facts.with(facts.state(), blocks));
  }

  private void replyWithFinished(Note.Ended read) {
    if (!mayGoOn()) {
      return;
    }
    if (store.finished().mayRegainFrom(cursor.from())) {
      step.call().redirect();
      return;
    }
    List<JobView> views =
        read.records().stream()
            .filter(record -> record.number() < cursor.to() && step.selects(record))
            .map(Finished::toView)
            .toList();
    boolean goesOn = read.below() > cursor.from() && read.below() < cursor.to();
    int lost = store.finished().lostBetween(cursor.from(), goesOn ? read.below() : Long.MAX_VALUE);
    var page =
        new ShardReply.Page(
            step.call().id(),
            views.size(),
            views,
            cursorFrom(goesOn ? read.below() : cursor.to()),
            lost == 0 ? null : lost);
    proposals.afterCommit(() -> step.call().reply(page));
  }

  private byte[] cursorFrom(long next) {
    return new Cursor(next, cursor.to(), null, null, cut).toBytes();
  }
}

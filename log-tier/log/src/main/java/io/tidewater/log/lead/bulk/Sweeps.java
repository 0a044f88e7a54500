package io.tidewater.log.lead.bulk;

import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.lead.CurrentJob;
import io.tidewater.log.lead.Lookups;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.store.FilteredScan;
import io.tidewater.log.store.FilteredScan.Listed;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.Finished;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest.Sweep;
import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.Extension;
import io.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Walks a shard's jobs by number, and gives each bounded step's jobs to its bulk operation. */
public final class Sweeps {
  private static final int JOBS_PER_STEP_MIN = 256;
  private static final int JOBS_PER_STEP_MAX = 1_024;
  static final Codec<Cursor> CURSOR = Codec.of(Cursor.class);

  /**
   * The end is fixed at the first step, so that a sweep never meets the jobs that it made.
   *
   * @param lettersVersion once {@code counted} has left an ID out, the {@linkplain
   *     Proposals#lettersVersion version} at which its first letter still shows that it was counted
   * @param cut for a backup's {@link HeldExport}
   */
  record Cursor(
      long from,
      long to,
      @Extension(1304) @Nullable List<CountedIds.Entry> counted,
      @Extension(4701) @Nullable Long lettersVersion,
      @Extension(7202) @Nullable Long cut) {
    Cursor(long from, long to) {
      this(from, to, null, null, null);
    }

    byte[] toBytes() {
      return from < to ? CURSOR.encode(this) : new byte[0];
    }
  }

  private final ShardStore store;
  private final Proposals proposals;
  private final Lookups lookups;
  private final UnfinishedSweeps unfinished;
  private final DeadLetterSweeps deadLetters;
  private final BatchSweeps batches;
  private final int stepBytes;

  public Sweeps(
      ShardStore store,
      Proposals proposals,
      Lookups lookups,
      UnfinishedSweeps unfinished,
      DeadLetterSweeps deadLetters,
      BatchSweeps batches,
      int stepBytes) {
    this.store = store;
    this.proposals = proposals;
    this.lookups = lookups;
    this.unfinished = unfinished;
    this.deadLetters = deadLetters;
    this.batches = batches;
    this.stepBytes = stepBytes;
  }

  public void take(SweepStep step) {
    Sweep request = step.request();
    Call call = step.call();
    boolean ofFinished = request.operation() == Operation.EXPORT_FINISHED;
    Cursor cursor;
    try {
      cursor = cursorOf(request, ofFinished);
    } catch (MalformedException e) {
      call.reply(
          new Refusal.Rejected(call.id(), "invalid", "cursor is not one that this cluster issued"));
      return;
    }
    if (cursor.cut() != null) {
      new HeldExport(store, proposals, lookups, step, cursor, stepBytes).take();
      return;
    }
    if (ofFinished) {
      exportFinished(step, cursor);
      return;
    }
    // To start again would count or list jobs twice, and forget where a removal had to stop.
    if (request.operation() != Operation.EXPORT
        && !new Sequences(store).isOfThisLife(cursor.to())) {
      String reason = "a shard has been salvaged since this began; start it again";
      call.reply(new Refusal.Rejected(call.id(), "invalid", reason));
      return;
    }
    if (outrunsCheckpoints(request)) {
      call.redirect();
      return;
    }
    StoreReads reads = new StoreReads(store);
    list(
        step,
        cursor,
        all ->
            batches.narrow(
                step,
                all,
                stepBytes,
                listed ->
                    reads.findWithVersions(
                        listed.sequences(), found -> take(step, cursor, listed, found))));
  }

  /** During a backup each removal leaves a status, which memory holds until the index has it. */
  private boolean outrunsCheckpoints(Sweep request) {
    return proposals.notes().hasBackupHolds()
        && !request.operation().lists()
        && store.hasManyUnwrittenStatuses()
        && !store.storage().space().isFull();
  }

  /** Its end is left to the first step. */
  public static byte[] cursorOfLaterJobs(ShardStore store) {
    return new Cursor(store.nextSequence(), Long.MAX_VALUE).toBytes();
  }

  /** A salvage numbers everything anew, so a backup then reads the shard from its start. */
  private Cursor cursorOf(Sweep request, boolean ofFinished) {
    Sequences numbers = new Sequences(store);
    long end =
        ofFinished ? numbers.markedWithLife(store.finished().nextNumber()) : store.nextSequence();
    var start = new Cursor(0, end);
    Cursor given = request.cursor().length == 0 ? start : CURSOR.decode(request.cursor());
    boolean exports = ofFinished || request.operation() == Operation.EXPORT;
    if (given.cut() != null) {
      return exports ? given : new Cursor(given.from(), given.to());
    }
    boolean isOfThisLife =
        ofFinished
            ? numbers.firstOfLife() == 0 || numbers.markedWithLife(given.to()) == given.to()
            : numbers.isOfThisLife(given.to() == Long.MAX_VALUE ? given.from() : given.to());
    if (exports && !isOfThisLife) {
      return start;
    }
    return given.to() == Long.MAX_VALUE ? new Cursor(given.from(), end) : given;
  }

  /** Here the cursor has the numbers of records, and not of jobs. */
  private void exportFinished(SweepStep step, Cursor cursor) {
    store
        .finished()
        .export(
            cursor.from(),
            stepBytes,
            step.nowMillis(),
            read -> {
              if (!step.mayAct() || store.finished().mayRegainFrom(cursor.from())) {
                step.call().redirect();
                return;
              }
              Cursor next = new Cursor(read.below(), cursor.to());
              long end = Math.min(next.to(), store.finished().nextNumber());
              boolean goesOn = next.from() > cursor.from() && next.from() < end;
              List<JobView> views =
                  read.records().stream().filter(step::selects).map(Finished::toView).toList();
              int lost =
                  store
                      .finished()
                      .lostBetween(cursor.from(), goesOn ? next.from() : Long.MAX_VALUE);
              byte[] rest = goesOn ? CURSOR.encode(next) : new byte[0];
              var page =
                  new ShardReply.Page(
                      step.call().id(), views.size(), views, rest, lost == 0 ? null : lost);
              proposals.afterCommit(() -> step.call().reply(page));
            });
  }

  private void take(SweepStep step, Cursor cursor, Listed listed, Map<Long, JobRef> found) {
    if (!step.mayAct()) {
      step.call().redirect();
      return;
    }
    List<CurrentJob> chosen = new ArrayList<>();
    Cursor next = new Cursor(choose(step, listed, found, chosen), endOf(step.request(), cursor));

    step.runBetween(cursor, next);
    act(step, chosen);
  }

  /** A job that is redriven or moved during a backup gets a new number, and must not be missed. */
  private long endOf(Sweep request, Cursor cursor) {
    return request.operation() == Operation.EXPORT
        ? Math.max(cursor.to(), proposals.successorsBelow(cursor.from()))
        : cursor.to();
  }

  private void list(SweepStep step, Cursor cursor, Consumer<Listed> done) {
    Sweep request = step.request();
    Selection selection = request.selection();
    if (!selection.keys().isEmpty()) {
      long[] keyed =
          selection.keys().stream()
              .mapToLong(JobKey::sequence)
              .filter(sequence -> sequence >= cursor.from())
              .sorted()
              .distinct()
              .limit(JOBS_PER_STEP_MAX)
              .toArray();
      done.accept(
          new Listed(
              keyed, keyed.length < JOBS_PER_STEP_MAX ? cursor.to() : keyed[keyed.length - 1] + 1));
      return;
    }
    Sequences.Kind kind =
        switch (request.operation()) {
          case LIST_DEAD, REDRIVE, DELETE_DEAD -> Sequences.Kind.DEAD;
          case RETRY_NOW, LIST_FAILING -> Sequences.Kind.NOT_DEAD_WITH_STATUS;
          case FORGET_IDS -> Sequences.Kind.WITH_STATUS;
          case PURGE, LIST_WAITING -> Sequences.Kind.UNFINISHED;
          case EXPORT, EXPORT_FINISHED -> Sequences.Kind.ALL;
        };
    int count = Math.clamp(request.limit(), JOBS_PER_STEP_MIN, JOBS_PER_STEP_MAX);
    new FilteredScan(store, kind, step::names, step.tenant(), count)
        .list(Math.max(0, cursor.from()), cursor.to(), done);
  }

  /** Returns the number from which to go on. */
  private long choose(
      SweepStep step, Listed listed, Map<Long, JobRef> jobs, List<CurrentJob> chosen) {
    Sweep request = step.request();
    Set<JobKey> keys = new HashSet<>(request.selection().keys());
    long bytes = 0;
    int earlier = step.count();
    for (long sequence : listed.sequences()) {
      CurrentJob current = step.ifSelected(jobs, sequence);
      if (current != null && (keys.isEmpty() || keys.contains(current.job().key()))) {
        if (earlier + chosen.size() >= Math.max(1, request.limit()) || bytes >= stepBytes) {
          return sequence;
        }
        chosen.add(current);
        if (loads(request, current.job())) {
          bytes +=
              switch (request.operation()) {
                case PURGE, DELETE_DEAD -> current.lengthForRemoval();
                case EXPORT -> current.length() + BatchSweeps.bytesToExport(current.job());
                default -> current.length();
              };
        }
      }
    }
    return listed.next();
  }

  private boolean loads(Sweep request, JobRef job) {
    return switch (request.operation()) {
      case LIST_DEAD, LIST_WAITING, LIST_FAILING, EXPORT, EXPORT_FINISHED, REDRIVE -> true;
      case DELETE_DEAD -> !request.dryRun() && deadLetters.deleteLoads(job);
      case PURGE -> !request.dryRun() && unfinished.purgeLoads(request.selection(), job);
      case RETRY_NOW -> UnfinishedSweeps.retryLoads(job);
      case FORGET_IDS -> false;
    };
  }

  private void act(SweepStep step, List<CurrentJob> chosen) {
    Operation operation = step.request().operation();
    switch (operation) {
      // These two may pass over a job that is selected, so their dry runs must decide too.
      case REDRIVE -> deadLetters.redrive(step, chosen);
      case RETRY_NOW -> unfinished.retryNow(step, chosen);
      case Operation _ when step.isDryRun() -> {
        chosen.forEach(_ -> step.countOne());
        step.reply();
      }
      case PURGE -> unfinished.purge(step, chosen);
      case DELETE_DEAD -> deadLetters.delete(step, chosen);
      case FORGET_IDS -> deadLetters.forgetIds(step, chosen);
      case LIST_DEAD, LIST_WAITING, LIST_FAILING, EXPORT_FINISHED ->
          lookups.replyWithJobs(step.call(), chosen, "", step.nextCursor());
      case EXPORT -> {
        byte[] next = step.nextCursor();
        lookups.view(
            step.call(),
            chosen,
            "",
            true,
            views ->
                batches.addBlocks(
                    step.call(), views, whole -> lookups.reply(step.call(), whole, next)));
      }
    }
  }
}

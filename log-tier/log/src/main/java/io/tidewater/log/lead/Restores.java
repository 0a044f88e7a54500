package io.tidewater.log.lead;

import io.tidewater.consensus.Group;
import io.tidewater.consensus.Room;
import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.life.JobEvent.Mend;
import io.tidewater.log.life.JobState.Whole;
import io.tidewater.log.store.IdMatches;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.JobViews;
import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.log.store.finished.Search;
import io.tidewater.log.store.resend.RestoredParts;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Lineage;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.RestoreLimits;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest.Restore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Takes requests with jobs from a backup or from salvaged files. */
final class Restores {
  /** An ID may have any number of dead letters, and each that is read takes memory. */
  private static final int READ_BYTES = 1 << 20;

  /** What a resend learns of an ordered job that was left out. */
  private static final EnqueueResult LEFT_OUT =
      new EnqueueResult(EnqueueResult.Status.DUPLICATE, "", "", "");

  private final Group group;
  private final ShardStore store;
  private final StoreReads reads;
  private final Transitions transitions;
  private final Supplier<Policies> policies;
  private final Clock clock;
  private final LongPredicate owns;
  private final BooleanSupplier isOnlyCopy;
  private final Proposals proposals;
  private final Merger merger;
  private final boolean salvaged;
  private final Kin kin;
  private final KnownEnds ends = new KnownEnds();

  /** The IDs that had an unfinished job before {@link #ends} were read. */
  private final Set<ScopedId> hadJob = new HashSet<>();

  /** The {@linkplain Restore#lineOf lines} to which this restore has added a job. */
  private final Set<Long> linesJoined = new TreeSet<>();

  /** The number from which records are this request's own, and so unknown to {@link #kin}. */
  private long firstAdded;

  Restores(
      Group group,
      ShardStore store,
      StoreReads reads,
      Proposals proposals,
      Transitions transitions,
      Supplier<Policies> policies,
      Clock clock,
      LongPredicate owns,
      BooleanSupplier isOnlyCopy,
      Merger merger,
      boolean salvaged) {
    this.salvaged = salvaged;
    kin = new Kin(policies);
    this.group = group;
    this.store = store;
    this.reads = reads;
    this.proposals = proposals;
    this.transitions = transitions;
    this.policies = policies;
    this.clock = clock;
    this.owns = owns;
    this.isOnlyCopy = isOnlyCopy;
    this.merger = merger;
  }

  void receive(Call call, Restore request) {
    String problem =
        request.jobs().stream()
            .map(RestoreLimits::problemOf)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    if (problem != null) {
      call.reply(new Refusal.Rejected(call.id(), "invalid", problem));
      return;
    }
    if (request.linesJoined() != null) {
      linesJoined.addAll(request.linesJoined());
    }
    List<ScopedId> ids =
        request.jobs().stream()
            .map(view -> ScopedId.of(view.job().queue(), view.job().id()))
            .toList();
    readEnds(
        request,
        ids,
        () -> readKin(request, ids, (first, matches) -> decide(call, request, first, matches)));
  }

  private void readEnds(Restore request, List<ScopedId> ids, Runnable done) {
    if (proposals.nextFinished() == 0) {
      done.run();
      return;
    }
    reads.findIds(
        ids,
        proposals.latestLetters(),
        matches -> {
          ids.stream().filter(id -> hasJob(matches.of(id))).forEach(hadJob::add);
          List<Search> searches = searchesFor(request.jobs());
          store
              .finished()
              .findEnds(
                  searches,
                  found -> {
                    found.forEach(ends::add);
                    done.run();
                  });
        });
  }

  /** Later jobs with its ID may have finished after a job has. An ID's letters share one walk. */
  private List<Search> searchesFor(List<JobView> views) {
    long now = clock.wallMillis();
    Map<ScopedId, Search> searches = new LinkedHashMap<>();
    for (JobView view : views) {
      Job job = view.job();
      Search search =
          searches.computeIfAbsent(
              ScopedId.of(job.queue(), job.id()),
              _ -> new Search(job.id(), List.of(job.queue()), null, Long.MAX_VALUE, now));
      if (view.end() == null && view.state() != JobView.State.REMEMBERED) {
        Lineage lineage = job.lineage();
        // This cluster may have made a tick earlier than the other did.
        search.reachingBackTo(
            lineage != null && lineage.editedAtMillis().isEmpty()
                ? lineage.firstMillis()
                : job.enqueuedAtMillis());
      }
    }
    return List.copyOf(searches.values());
  }

  private static boolean hasJob(List<JobRef> sameId) {
    return sameId.stream().anyMatch(JobRef::isUnfinished);
  }

  /** The reads also show damage, and a job that is left out may be the last whole copy. */
  private void readKin(
      Restore request, List<ScopedId> all, BiConsumer<List<ScopedId>, IdMatches> done) {
    reads.findAllOfFirstIds(
        all,
        (matches, count) -> {
          List<ScopedId> ids = all.subList(0, count);
          Set<JobRef> unread = nextUnread(request, ids, matches);
          if (unread.isEmpty()) {
            done.accept(ids, matches);
          } else {
            reads.load(
                unread,
                loaded -> {
                  kin.note(unread, loaded);
                  readKin(request, ids, done);
                });
          }
        });
  }

  private Set<JobRef> nextUnread(Restore request, List<ScopedId> ids, IdMatches matches) {
    Set<JobRef> unread = new TreeSet<>(Comparator.comparingLong(JobRef::sequence));
    long bytes = 0;
    for (int i = 0; i < ids.size(); i++) {
      for (JobRef record : kin.unread(request.jobs().get(i).job(), matches.of(ids.get(i)))) {
        bytes += unread.add(record) ? record.length() : 0;
        if (bytes >= READ_BYTES) {
          return unread;
        }
      }
    }
    return unread;
  }

  private void decide(Call call, Restore request, List<ScopedId> ids, IdMatches matches) {
    Room room = group.majorityRoom();
    boolean hasRoom = room == Room.AVAILABLE && proposals.hasRoomForJobs();
    firstAdded = proposals.nextSequence();
    int done = 0;
    while (done < ids.size() && take(request, done, ids.get(done), matches, hasRoom)) {
      done++;
    }
    if (done == 0 && room == Room.EXHAUSTED) {
      call.reply(new Refusal.Rejected(call.id(), "quota_exhausted", "the disk quota is exhausted"));
      return;
    }
    if (done == 0) {
      call.redirect();
      return;
    }
    List<Long> joined = linesJoined.isEmpty() ? null : List.copyOf(linesJoined);
    var reply = new ShardReply.Page(call.id(), done, List.of(), new byte[0], null, joined);
    proposals.afterCommit(() -> call.reply(reply));
  }

  /** Whether a whole job can take the place of a damaged record, which would never run. */
  private static boolean isCopyOf(Job job, JobRef damaged) {
    return damaged.enqueuedAtMillis() == job.enqueuedAtMillis()
        && damaged.version() == null
        && (job.version() != null || !damaged.isLaterPayload())
        && !damaged.isStandIn();
  }

  /** A payload's job keeps its place and its past. */
  private void mendPayload(Job payload, JobRef damaged, List<JobRef> sameId) {
    for (JobRef owner : sameId) {
      if (Objects.equals(owner.version(), damaged.sequence())
          && owner.state() instanceof Whole state) {
        transitions.apply(owner, new Mend(payload, proposals.nextSequence(), state));
        return;
      }
    }
  }

  /**
   * Whether an earlier run of this restore has saved the job, and nothing since has undone that.
   */
  private boolean hasRunOrIsHere(Restore request, int i, ScopedId id) {
    Changes.Range range = Objects.requireNonNull(proposals.range());
    Restore.Part part = request.part();
    Stream<Long> noted =
        part == null
            ? Stream.of()
            : proposals
                .notes()
                .restoredParts()
                .timesOf(part.name(), request.serials()[i], id.hash());
    return range.hasResumedIn(group.epoch())
        && Stream.concat(Stream.ofNullable(request.purgedSinceMillis()), noted)
            .anyMatch(since -> !range.mayHavePurged(request.jobs().get(i).job(), since));
  }

  /** Whether an earlier run of this merge has added the job to its line. */
  private boolean hasJoined(Restore request, long serial, ScopedId id) {
    Restore.Part part = request.part();
    return part != null
        && proposals.notes().restoredParts().hasJoined(part.name(), serial, id.hash());
  }

  /** Follows the job, so as to commit with it. */
  private void notePlace(Restore request, long serial, boolean joinsLine) {
    Restore.Part part = request.part();
    if (part != null) {
      long lastHash = Objects.requireNonNull(proposals.range()).lastHash();
      proposals.notePlace(
          new Note.RestoredPart(
              part.name(),
              request.sender(),
              lastHash,
              serial,
              serial,
              clock.wallMillis(),
              joinsLine && part.isMerge() ? RestoredParts.bitsOf(serial) : null));
    }
  }

  /** False if the job must be sent again later, or to another shard. */
  private boolean take(Restore request, int i, ScopedId id, IdMatches matches, boolean hasRoom) {
    long serial = request.serials()[i];
    if (!owns.test(id.hash())) {
      return false;
    }
    JobView view = request.jobs().get(i);
    EnqueueResult earlier = proposals.marks().answerTo(request.sender(), serial);
    if (earlier != null) {
      noteLineOf(view, !earlier.equals(LEFT_OUT));
      return true;
    }
    if (proposals.marks().isOvertaken(request.sender(), request.requestId(), serial)) {
      return !proposals.marks().isTrimmed(request.sender());
    }
    if (hasRunOrIsHere(request, i, id) && damagedWith(id, matches).isEmpty()) {
      noteLineOf(
          view,
          isInLine(view)
              && (hasJoined(request, serial, id) || holdsUpItsLine(view.job(), matches.of(id))));
      return true;
    }
    long firstFree = proposals.nextSequence();
    boolean isTaken =
        endCompletedBy(view, request, id, matches)
            && (view.end() != null ? takeFinished(view) : takeJob(view, id, matches, hasRoom));
    if (isTaken) {
      JobRef added = proposals.addedWithId(id.queue(), id.id());
      boolean joins = added != null && added.sequence() >= firstFree && added.isUnfinished();
      noteLineOf(view, joins);
      long[] serials = {serial};
      var answers =
          isInLine(view) && !joins ? List.of(new Changes.Answer(LEFT_OUT, serials)) : null;
      proposals.mark(
          new Changes.Mark(request.sender(), Math.max(0, request.floor()), 0, serials, answers));
      notePlace(request, serial, joins && isInLine(view));
    }
    return isTaken;
  }

  private boolean isInLine(JobView view) {
    return !salvaged && view.isInLine();
  }

  private void noteLineOf(JobView view, boolean isJoined) {
    if (isJoined && isInLine(view)) {
      linesJoined.add(Restore.lineOf(view));
    }
  }

  /** If so, a later job of its key can have completed only before it came back. */
  private boolean holdsUpItsLine(Job job, List<JobRef> sameId) {
    Integer turns = policies.get().topology().policyOf(job.queue(), TypeName.ANY).keyConcurrency();
    return (turns == null || turns <= 1)
        && sameId.stream()
            .anyMatch(
                here -> here.isUnfinished() && here.enqueuedAtMillis() == job.enqueuedAtMillis());
  }

  /**
   * A backup has a key's jobs as they stood at one moment. If one of those runs again, so must all
   * that follow it, whatever else that backup says of them.
   */
  private boolean endCompletedBy(JobView view, Restore request, ScopedId id, IdMatches matches) {
    boolean isMerge = request.part() == null || request.part().isMerge();
    return (!isMerge && OrderedId.isOne(id.id()))
        || merger.endCompletedBy(view, proposals.withId(id, matches.of(id)), kin);
  }

  /** It takes none of the jobs' room. */
  private boolean takeFinished(JobView view) {
    if (!proposals.hasRoomForJobs() || store.finished().isBehind()) {
      return false;
    }
    if (ends.add(view)) {
      proposals.restoreFinished(view);
    }
    return true;
  }

  private List<JobRef> damagedWith(ScopedId id, IdMatches matches) {
    List<JobRef> damaged = new ArrayList<>(matches.damagedWith(id));
    store.hot().withId(id).stream().filter(store::isDamaged).forEach(damaged::add);
    return damaged;
  }

  private boolean takeJob(JobView view, ScopedId id, IdMatches matches, boolean hasRoom) {
    List<JobRef> damaged = damagedWith(id, matches);
    if (proposals.addedWithId(id.queue(), id.id()) != null
        || store.hasHotPlaceholder()
        || !(damaged.isEmpty() || isOnlyCopy.getAsBoolean())) {
      return false;
    }

    JobRef ruin =
        proposals.withId(id, damaged).stream()
            .filter(record -> store.isDamaged(record) && isCopyOf(view.job(), record))
            .findFirst()
            .orElse(null);
    List<JobRef> sameId = new ArrayList<>(proposals.withId(id, matches.of(id)));
    if (!hasJob(sameId) && view.state() != JobView.State.REMEMBERED && hadJob.contains(id)) {
      // It has finished since the ends were read.
      return false;
    }
    if (!salvaged && sameId.stream().anyMatch(record -> record.newestSequence() >= firstAdded)) {
      return false;
    }
    // Behind a job that runs again, it must run again too.
    boolean runsAgain = isInLine(view) && linesJoined.contains(Restore.lineOf(view));
    if (!salvaged
        && !runsAgain
        && view.state() != JobView.State.REMEMBERED
        && ends.completionsWithIdOf(view.job()).stream()
            .anyMatch(end -> kin.completes(end, view))) {
      return true;
    }
    if (!hasRoom) {
      // Otherwise the jobs that fill the shard would finish first, and then fill it as letters.
      return ruin == null && merger.needsNoLetterFor(view, sameId, kin);
    }
    if (ruin == null) {
      merger.take(view, sameId, kin, runsAgain);
    } else if (ruin.isLaterPayload()) {
      sameId.addAll(proposals.withId(id, damaged));
      mendPayload(view.job(), ruin, sameId);
    } else {
      merger.supersede(ruin);
      sameId.removeIf(record -> record.sequence() == ruin.sequence());
      boolean carriesOn = view.cause() == JobView.Cause.SALVAGED && ruin.state() instanceof Whole;
      merger.take(
          carriesOn
              ? JobViews.exported(view.key(), view.job(), ruin.statusOrInitial())
              : merger.asStageOf(ruin, view),
          sameId,
          kin,
          runsAgain);
    }

    return true;
  }
}

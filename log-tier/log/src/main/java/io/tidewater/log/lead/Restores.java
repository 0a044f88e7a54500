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
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest.Restore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes requests with jobs from a backup or from salvaged files. */
final class Restores {
  /** An ID may have any number of dead letters, and each that is read takes memory. */
  private static final int READ_BYTES = 1 << 20;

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
            .map(this::problemOf)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    if (problem != null) {
      call.reply(new Refusal.Rejected(call.id(), "invalid", problem));
      return;
    }
    List<ScopedId> ids =
        request.jobs().stream()
            .map(view -> ScopedId.of(view.job().queue(), view.job().id()))
            .toList();
    readKin(request, ids, matches -> decide(call, request, ids, matches));
  }

  /** The reads also show damage, and a job that is left out may be the last whole copy. */
  private void readKin(Restore request, List<ScopedId> ids, Consumer<IdMatches> done) {
    reads.findIds(
        ids,
        matches -> {
          Set<JobRef> unread = nextUnread(request, ids, matches);
          if (unread.isEmpty()) {
            done.accept(matches);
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

  private @Nullable String problemOf(JobView view) {
    Job job = view.job();

    String problem =
        Limits.check(
            new NewJob(
                job.id(),
                job.queue(),
                job.type(),
                0,
                0,
                job.headers(),
                job.payload(),
                job.plainBytes(),
                Objects.requireNonNullElse(job.expiresInMillis(), 0L),
                false,
                job.standing()));
    if (problem == null) {
      problem =
          JobFeatures.lacksFormat(
              policies, job.headers(), job.standing(), OrderedId.isOne(job.id()));
    }
    if (problem == null) {
      problem = Limits.checkRange("attempts", view.attempts(), 0, Integer.MAX_VALUE - 1);
    }
    if (problem == null) {
      problem =
          Limits.checkRange(
              "the last error's length", view.lastError().length(), 0, Limits.ERROR_CHARS_MAX);
    }
    if (problem == null) {
      problem = problemOfEnd(view);
    }
    for (long time : new long[] {job.enqueuedAtMillis(), job.dueAtMillis(), view.atMillis()}) {
      problem = problem != null ? problem : Limits.checkRange("a time", time, 0, 1L << 48);
    }
    return problem;
  }

  private @Nullable String problemOfEnd(JobView view) {
    JobView.End end = view.end();
    if ((end != null)
        != (view.state() == JobView.State.COMPLETED || view.state() == JobView.State.CANCELLED)) {
      return "a finished job, and no other, must have an end";
    }
    if (end == null) {
      return null;
    }
    return Stream.of(
            policies.get().topology().lacksFormat("keep_finished_ms"),
            Limits.checkRange("a time", end.keptUntilMillis(), 0, 1L << 48),
            end.run() == null
                ? null
                : Limits.checkRange(
                    "the length of a worker's name",
                    end.run().worker().length(),
                    0,
                    Limits.NAME_BYTES_MAX),
            end.result() == null ? null : Limits.checkResult(end.result().length))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private void decide(Call call, Restore request, List<ScopedId> ids, IdMatches matches) {
    Room room = group.majorityRoom();
    boolean hasRoom = room == Room.AVAILABLE && proposals.hasRoomForJobs();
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
    var reply = new ShardReply.Page(call.id(), done, List.of(), new byte[0]);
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

  private boolean hasRunOrIsHere(Restore request, int i) {
    return request.purgedSinceMillis() != null
        && !Objects.requireNonNull(proposals.range())
            .mayHavePurged(request.jobs().get(i).job(), request.purgedSinceMillis());
  }

  /** A node of 18101d19 sends the jobs that it salvages as they stood. */
  private JobView asSentToday(JobView view) {
    ClusterMap map = policies.get().topology().map();
    return salvaged && map.copies() > 1 && !map.hasFormat(5)
        ? JobViews.inDoubt(view, clock.wallMillis())
        : view;
  }

  /** False if the job must be sent again later, or to another shard. */
  private boolean take(Restore request, int i, ScopedId id, IdMatches matches, boolean hasRoom) {
    long serial = request.serials()[i];
    if (!owns.test(id.hash())) {
      return false;
    }
    if (hasRunOrIsHere(request, i)
        || proposals.marks().isSaved(request.sender(), serial)
        || proposals.marks().isOvertaken(request.sender(), request.requestId(), serial)) {
      return true;
    }
    boolean isTaken =
        request.jobs().get(i).end() != null
            ? takeFinished(request.jobs().get(i))
            : takeJob(request.jobs().get(i), id, matches, hasRoom);
    if (isTaken) {
      proposals.mark(
          new Changes.Mark(request.sender(), Math.max(0, request.floor()), 0, new long[] {serial}));
    }
    return isTaken;
  }

  /** It takes none of the jobs' room. */
  private boolean takeFinished(JobView view) {
    if (!proposals.hasRoomForJobs() || store.finished().isBehind()) {
      return false;
    }
    proposals.restoreFinished(view);
    return true;
  }

  private boolean takeJob(JobView sent, ScopedId id, IdMatches matches, boolean hasRoom) {
    List<JobRef> damaged = new ArrayList<>(matches.damagedWith(id));
    store.hot().withId(id).stream().filter(store::isDamaged).forEach(damaged::add);
    if (proposals.addedWithId(id.queue(), id.id()) != null
        || store.hasHotPlaceholder()
        || !(damaged.isEmpty() || isOnlyCopy.getAsBoolean())) {
      return false;
    }

    JobView view = asSentToday(sent);
    JobRef ruin =
        proposals.withId(id, damaged).stream()
            .filter(record -> store.isDamaged(record) && isCopyOf(view.job(), record))
            .findFirst()
            .orElse(null);
    List<JobRef> sameId = new ArrayList<>(proposals.withId(id, matches.of(id)));
    if (!hasRoom) {
      // Otherwise the jobs that fill the shard would finish first, and then fill it as letters.
      return ruin == null && merger.needsNoLetterFor(view, sameId, kin);
    }
    if (ruin == null) {
      merger.take(view, sameId, kin);
    } else if (ruin.isLaterPayload()) {
      sameId.addAll(proposals.withId(id, damaged));
      mendPayload(view.job(), ruin, sameId);
    } else {
      merger.supersede(ruin);
      sameId.removeIf(record -> record.sequence() == ruin.sequence());
      boolean carriesOn = view.cause() == JobView.Cause.SALVAGED && ruin.state() instanceof Whole;
      merger.take(
          carriesOn ? JobViews.exported(view.key(), view.job(), ruin.statusOrInitial()) : view,
          sameId,
          kin);
    }

    return true;
  }
}

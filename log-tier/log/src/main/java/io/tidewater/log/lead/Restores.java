package io.tidewater.log.lead;

import io.tidewater.consensus.Room;
import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.store.IdMatches;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest.Restore;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Takes requests with jobs from a backup or from salvaged files. */
final class Restores {
  private final ShardLeader leader;
  private final Proposals proposals;
  private final Merger merger;

  Restores(ShardLeader leader, boolean salvaged) {
    merger = new Merger(leader, salvaged);
    this.leader = leader;
    proposals = leader.proposals;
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
    leader.reads.findIds(ids, matches -> decide(call, request, ids, matches));
  }

  private @Nullable String problemOf(JobView view) {
    Job job = view.job();
    if (job.expiresInMillis() != null && !leader.topology().map().hasFormat(3)) {
      return ClusterMap.needsFormat("a job with expires_in_ms", 3);
    }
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
                false));
    if (problem == null) {
      problem = Limits.checkRange("attempts", view.attempts(), 0, Integer.MAX_VALUE - 1);
    }
    if (problem == null) {
      problem =
          Limits.checkRange(
              "the last error's length", view.lastError().length(), 0, Limits.ERROR_CHARS_MAX);
    }
    for (long time : new long[] {job.enqueuedAtMillis(), job.dueAtMillis(), view.atMillis()}) {
      problem = problem != null ? problem : Limits.checkRange("a time", time, 0, 1L << 48);
    }
    return problem;
  }

  private void decide(Call call, Restore request, List<ScopedId> ids, IdMatches matches) {
    Room room = leader.group.majorityRoom();
    if (room == Room.EXHAUSTED) {
      call.reply(new Refusal.Rejected(call.id(), "quota_exhausted", "the disk quota is exhausted"));
      return;
    }
    int done = 0;
    if (room == Room.AVAILABLE && proposals.hasRoomForJobs()) {
      while (done < ids.size() && take(request, done, ids.get(done), matches)) {
        done++;
      }
    }
    if (done == 0) {
      call.redirect();
      return;
    }
    var reply = new ShardReply.Page(call.id(), done, List.of(), new byte[0]);
    proposals.afterCommit(() -> call.reply(reply));
  }

  /** Whether a whole job can take the place of a damaged one, which would never run. */
  private boolean isCopyOf(Job job, JobRef damaged) {
    return leader.store.isDamaged(damaged)
        && damaged.enqueuedAtMillis() == job.enqueuedAtMillis()
        && damaged.version() == null
        && job.version() == null
        && !damaged.isStandIn();
  }

  private boolean hasRunOrIsHere(Restore request, int i) {
    return request.purgedSinceMillis() != null
        && !Objects.requireNonNull(proposals.range())
            .mayHavePurged(request.jobs().get(i).job(), request.purgedSinceMillis());
  }

  /** False if the job must be sent again later, or to another shard. */
  private boolean take(Restore request, int i, ScopedId id, IdMatches matches) {
    long serial = request.serials()[i];
    if (!proposals.owns(id.hash())) {
      return false;
    }
    if (hasRunOrIsHere(request, i)
        || proposals.marks().isSaved(request.sender(), serial)
        || proposals.marks().isOvertaken(request.sender(), request.requestId(), serial)) {
      return true;
    }
    if (proposals.addedWithId(id.queue(), id.id()) != null
        || !(matches.damagedWith(id).isEmpty() || leader.isOnlyCopy())) {
      return false;
    }

    JobView view = request.jobs().get(i);
    List<JobRef> sameId = new ArrayList<>(proposals.withId(id, matches.of(id)));
    for (JobRef damaged : proposals.withId(id, matches.damagedWith(id))) {
      if (isCopyOf(view.job(), damaged)) {
        proposals.finish(damaged);
        sameId.removeIf(record -> record.sequence() == damaged.sequence());
      }
    }
    merger.take(view, sameId);
    proposals.mark(
        new Changes.Mark(request.sender(), Math.max(0, request.floor()), 0, new long[] {serial}));
    return true;
  }
}

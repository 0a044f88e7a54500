package io.tidewater.log.lead.imports;

import io.tidewater.consensus.Group;
import io.tidewater.consensus.Room;
import io.tidewater.log.batch.PartBits;
import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.imports.ImportRules.Source;
import io.tidewater.log.life.JobState;
import io.tidewater.log.store.IdMatches;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.log.store.finished.Search;
import io.tidewater.protocol.ClosedForRestore;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.RestoreLimits;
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
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Serves one request with records from a backup or from salvaged files. It reads what the shard has
 * under their IDs, and then gives as many as there is room for to {@link ImportRules}, in order.
 */
public final class ImportCall {
  /** An ID may have any number of dead letters, and each that is read takes memory. */
  private static final int READ_BYTES = 1 << 20;

  private final Call call;
  private final Restore request;
  private final ImportRules rules;
  private final Group group;
  private final ShardStore store;
  private final StoreReads reads;
  private final Proposals proposals;
  private final LongPredicate owns;
  private final BooleanSupplier isOnlyCopy;
  private final Twins twins = new Twins();
  private final KnownEnds ends = new KnownEnds();

  public ImportCall(
      Call call,
      Restore request,
      ImportRules rules,
      Group group,
      ShardStore store,
      LongPredicate owns,
      BooleanSupplier isOnlyCopy) {
    this.call = call;
    this.request = request;
    this.rules = rules;
    this.group = group;
    this.store = store;
    this.owns = owns;
    this.isOnlyCopy = isOnlyCopy;
    reads = new StoreReads(store);
    proposals = rules.proposals();
  }

  public void serve() {
    String problem =
        request.jobs().stream()
            .map(ImportCall::problemOf)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    if (problem != null) {
      call.reply(new Refusal.Rejected(call.id(), "invalid", problem));
      return;
    }
    List<ScopedId> ids = request.jobs().stream().map(ImportCall::idOf).toList();
    readEnds(() -> readTwins(ids));
  }

  private static @Nullable String problemOf(JobView view) {
    return view.facts() == null || PartBits.areWellFormed(view.facts().blocks())
        ? RestoreLimits.problemOf(view)
        : "a batch's bitmaps are malformed";
  }

  private static ScopedId idOf(JobView view) {
    return ScopedId.of(view.job().queue(), view.job().id());
  }

  private void readEnds(Runnable done) {
    long now = rules.clock().wallMillis();
    List<Search> searches =
        request.jobs().stream()
            .filter(view -> view.end() != null)
            .map(ImportCall::idOf)
            .distinct()
            .map(id -> new Search(id.id(), List.of(id.queue()), null, Long.MAX_VALUE, now))
            .toList();
    if (searches.isEmpty() || proposals.nextFinished() == 0) {
      done.run();
      return;
    }
    store
        .finished()
        .findEnds(
            searches,
            found -> {
              found.forEach(ends::add);
              done.run();
            });
  }

  /** The reads also show damage, and a job that is left out may be the last whole copy. */
  private void readTwins(List<ScopedId> all) {
    reads.findAllOfFirstIds(
        all,
        (matches, count) -> {
          List<ScopedId> ids = all.subList(0, count);
          Set<JobRef> unread = nextUnread(ids, matches);
          if (unread.isEmpty()) {
            decide(ids, matches);
          } else {
            reads.load(
                unread,
                loaded -> {
                  twins.note(unread, loaded);
                  readTwins(ids);
                });
          }
        });
  }

  private Set<JobRef> nextUnread(List<ScopedId> ids, IdMatches matches) {
    Set<JobRef> unread = new TreeSet<>(Comparator.comparingLong(JobRef::sequence));
    long bytes = 0;
    for (int i = 0; i < ids.size(); i++) {
      JobView view = request.jobs().get(i);
      List<JobRef> sameId = view.isWhole() ? inUse(matches.of(ids.get(i))) : List.of();
      for (JobRef record : twins.unread(view.job(), sameId, rules.source() != Source.RESTORE)) {
        bytes += unread.add(record) ? record.length() : 0;
        if (bytes >= READ_BYTES) {
          return unread;
        }
      }
    }
    return unread;
  }

  private void decide(List<ScopedId> ids, IdMatches matches) {
    Refusal.Rejected objection = objection();
    if (objection != null) {
      proposals.afterCommit(() -> call.reply(objection));
      return;
    }
    Room room = group.majorityRoom();
    boolean hasRoom = room == Room.AVAILABLE && proposals.hasRoomForJobs();
    int done = 0;
    while (done < ids.size() && takeOnce(done, ids.get(done), matches, hasRoom)) {
      done++;
    }
    if (done > 0) {
      var reply = new ShardReply.Page(call.id(), done, List.of(), new byte[0]);
      proposals.afterCommit(() -> call.reply(reply));
    } else if (room == Room.EXHAUSTED) {
      call.reply(new Refusal.Rejected(call.id(), "quota_exhausted", "the disk quota is exhausted"));
    } else {
      call.redirect();
    }
  }

  /** It is asked after the reads, as the cluster may open or close during them. */
  private Refusal.@Nullable Rejected objection() {
    String closedFor = rules.transitions().policies().closedFor();
    if (rules.source() == Source.SALVAGE || Objects.equals(closedFor, request.backup())) {
      return null;
    }
    return rules.source() == Source.MERGE
        ? ClosedForRestore.refusal(call.id())
        : new Refusal.Rejected(
            call.id(), "invalid", "somebody else has finished or abandoned this restore");
  }

  /** False if the record must be sent again later, or to another shard. */
  private boolean takeOnce(int i, ScopedId id, IdMatches matches, boolean hasRoom) {
    long serial = request.serials()[i];
    if (!owns.test(id.hash())) {
      return false;
    }
    if (proposals.marks().answerTo(request.sender(), serial) != null) {
      return true;
    }
    if (proposals.marks().isOvertaken(request.sender(), request.requestId(), serial)) {
      return !proposals.marks().isTrimmed(request.sender());
    }
    JobView view = request.jobs().get(i);
    boolean isTaken = view.end() != null ? takeFinished(view) : take(view, id, matches, hasRoom);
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
    boolean mayBeOutdated =
        rules.source() == Source.MERGE
            && proposals.notes().unrecordedEnds().mayFollow(view.job().queue(), view.atMillis());
    if (!mayBeOutdated && ends.add(view)) {
      proposals.restoreFinished(view);
    }
    return true;
  }

  private boolean take(JobView view, ScopedId id, IdMatches matches, boolean hasRoom) {
    List<JobRef> damaged = new ArrayList<>(matches.damagedWith(id));
    store.hot().withId(id).stream().filter(store::isDamaged).forEach(damaged::add);
    // A record that is not yet applied has not been read, and may be a twin.
    if (proposals.addedWithId(id.queue(), id.id()) != null
        || store.hasHotPlaceholder()
        || !(damaged.isEmpty() || isOnlyCopy.getAsBoolean())) {
      return false;
    }
    Job job = view.job();
    List<JobRef> sameId =
        inUse(
            proposals.withId(
                id, Stream.concat(matches.of(id).stream(), damaged.stream()).toList()));
    JobState state = rules.stateOf(view, sameId);
    JobRef mended =
        sameId.stream()
            .filter(record -> store.isDamaged(record) && ImportRules.mends(job, state, record))
            .findFirst()
            .orElse(null);
    if (mended == null && rules.leavesOut(view, state, sameId, twins)) {
      return true;
    }
    if (!hasRoom) {
      return false;
    }
    if (mended == null) {
      rules.add(job, state, view.facts(), sameId);
    } else {
      rules.mend(mended, job, sameId);
    }
    return true;
  }

  /** A later payload that stays only for a backup is no twin, and needs no mending. */
  private static List<JobRef> inUse(List<JobRef> sameId) {
    Set<Long> named =
        sameId.stream().map(JobRef::version).filter(Objects::nonNull).collect(Collectors.toSet());
    return sameId.stream()
        .filter(record -> !record.isLaterPayload() || named.contains(record.sequence()))
        .toList();
  }
}

package io.tidewater.relay;

import io.tidewater.log.life.JobState.Whole;
import io.tidewater.log.life.Past;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.StoreReads.Stretch;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Position;
import io.tidewater.log.store.entry.Status;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage.Pull;
import io.tidewater.protocol.message.RelayMessage.Pulled;
import io.tidewater.protocol.message.RelayMessage.Relayed;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves one pull: merges a lane's resident and cold jobs by due time, and reads the oldest. Where
 * there are tenants, {@link Turns} chooses first.
 */
final class Puller {
  private static final int JOBS_PER_READ_MAX = 4_096;
  private static final int JOBS_PER_READ_MIN = 4;

  /** Jobs that have waited less are retries, delays or the remains of a pause, not a backlog. */
  private static final long PROMPT_WAIT_MILLIS_MAX = 2_000;

  /** Jobs that have waited less count as fresh deliveries, which never yield to enqueues. */
  private static final long METERED_WAIT_MILLIS_MIN = 500;

  /** Turns leave the cursors behind, and only those tell a lane's age. */
  private static final long CURSORS_AGE_MILLIS_MAX = 250;

  /** Beside turns, cold jobs with a status get one place in so many. */
  private static final int TIMED_PARTS = 4;

  /**
   * A pull that has handed so many jobs over to limited tenants' lanes reads no further in order.
   * The next gives the other tenants their turns before it passes more.
   */
  private static final int HANDED_OVER_MAX = 64;

  /**
   * One of a lane's five ordered lists of jobs. {@code cutShort}: more follow that were not read.
   */
  private static final class Source {
    final Supplier<@Nullable JobRef> next;
    final Consumer<JobRef> taken;
    final boolean cutShort;
    @Nullable JobRef head;

    Source(Supplier<@Nullable JobRef> next, Consumer<JobRef> taken, boolean cutShort) {
      this.next = next;
      this.taken = taken;
      this.cutShort = cutShort;
      head = next.get();
    }

    static Source cold(List<JobRef> jobs, boolean cutShort) {
      return new Source(new ArrayDeque<>(jobs)::poll, _ -> {}, cutShort);
    }

    /** Its next job has not been read. */
    boolean needsReading() {
      return head == null && cutShort;
    }

    void advance() {
      taken.accept(Objects.requireNonNull(head));
      head = next.get();
    }
  }

  private final Relay relay;
  private final Clock clock;
  private final InFlight inFlight;
  private final StoreReads reads;
  private final Lane lane;
  private final Pull pull;
  private final @Nullable Session session;
  private final long round;
  private final Picks picks;
  private final List<JobRef> chosen;
  private final Runnable done;
  private final long ageMillis;
  private final boolean prompt;
  private Map<Long, Job> loadedByWalk = new HashMap<>();
  private int nextBytes;
  private boolean more;
  private final boolean ofBacklog;
  private final boolean metered;

  private Puller(Relay relay, Lane lane, Pull pull, @Nullable Session session, Runnable done) {
    this.relay = relay;
    this.lane = lane;
    this.pull = pull;
    this.session = session;
    this.done = done;
    clock = relay.platform().clock();
    inFlight = relay.inFlight();
    picks = new Picks(relay, lane, session, pull.bytesMax());
    chosen = picks.jobs();
    round = session == null ? 0 : session.round();
    long now = clock.wallMillis();
    long oldest = lane.oldestDueAtMillis(now);
    // Only a read tells the age of a lane that a new leader has yet to look at.
    ageMillis = oldest == 0 ? 0 : now - oldest;
    prompt = session == null || now - oldest < PROMPT_WAIT_MILLIS_MAX;
    ofBacklog = session != null && now - oldest >= METERED_WAIT_MILLIS_MIN;
    metered = ofBacklog && pull.healthy() == null;
    reads = prompt ? relay.leader().reads().promptly() : relay.leader().reads();
  }

  static void serve(Relay relay, Pull pull, Session session) {
    Lane lane = relay.lanes().lane(pull.name());
    lane.complete();
    new Puller(relay, lane, pull, session, () -> {}).enter();
  }

  /**
   * Takes nothing, but finds the lane's oldest job and charges leases that have ended before it.
   */
  static void peek(Relay relay, Lane lane, Runnable done) {
    new Puller(relay, lane, new Pull(lane.name(), 0, 0, false), null, done).enter();
  }

  private void enter() {
    lane.awaitTurn(() -> {
      if (metered) {
        relay.drainMeter().admit(jobsMax(), ageMillis, this::enterWindow);
      } else {
        enterWindow();
      }
    });
  }

  private void enterWindow() {
    if (!prompt) {
      relay.pullWindow().admit(jobsMax(), ageMillis, this::startReadingLater);
    } else if (ofBacklog) {
      startReadingLater();
    } else {
      startReading();
    }
  }

  /** Thousands of a backlog's pulls may be let in at once, and enqueues must get between them. */
  private void startReadingLater() {
    relay.platform().background().later(this::startReading);
  }

  private int jobsMax() {
    return Math.min(pull.jobsMax(), JOBS_PER_READ_MAX);
  }

  private void startReading() {
    if (relay.isStopped()) {
      return;
    }
    if (session != null && !session.isInRound(round)) {
      // Its successor in the next round is waiting, and does the reading.
      finish();
    } else if (isWanted()
        && !pull.retriesOnly()
        && !lane.isOfTenant()
        && (lane.hasTenants() || relay.tenantReads().mayFindAny(lane.name()))) {
      readBeforeTurns();
    } else {
      readInOrder();
    }
  }

  private void readInOrder() {
    read(Math.clamp(pull.jobsMax() + 1L - chosen.size(), JOBS_PER_READ_MIN, JOBS_PER_READ_MAX));
  }

  /**
   * Moves the cursors past the jobs that have had their turns. It takes some timed jobs too, unless
   * turns come round to all of those.
   */
  private void readBeforeTurns() {
    TurnState turns = lane.turns();
    boolean takesTimed = hasColdTimed() && !(turns.reachesTimed() && relay.tenantReads().hasTime());
    boolean areOld = lane.readAtMillis() <= clock.monotonicMillis() - CURSORS_AGE_MILLIS_MAX;
    if (!takesTimed && turns.takenCold() < (areOld ? 1 : JOBS_PER_READ_MAX / 2)) {
      takeTurns();
      return;
    }
    int timedMax = takesTimed ? Math.ceilDiv(jobsMax(), TIMED_PARTS) : 0;
    int count = Math.min(timedMax + turns.takenCold() + 1, JOBS_PER_READ_MAX);
    lane.scan(
        reads,
        count,
        true,
        false,
        clock.monotonicMillis(),
        (plain, timed) -> {
          if (!relay.isStopped()) {
            JobRef nextPlain = firstLeft(plain, 0);
            JobRef nextTimed = firstLeft(timed, isWanted() ? timedMax : 0);
            lane.advanceTo(
                nextPlain != null ? Position.of(nextPlain) : plain.next(),
                nextTimed != null ? Position.of(nextTimed) : timed.next(),
                nextPlain);
            boolean lags =
                (nextPlain == null && hasColdPlain()) || (nextTimed == null && hasColdTimed());
            turns.setTakenCold(lags ? 2 * count : 0);
            takeTurns();
          }
        });
  }

  private @Nullable JobRef firstLeft(Stretch stretch, int jobsMax) {
    for (JobRef job : stretch.jobs()) {
      if (picks.offer(job, jobsMax) == Picks.Result.LEFT) {
        return job;
      }
    }
    return null;
  }

  private boolean hasColdPlain() {
    return !lane.coldPlainFrom().equals(Position.END);
  }

  private boolean hasColdTimed() {
    return lane.coldTimedFrom().atMillis() <= clock.wallMillis();
  }

  private void takeTurns() {
    if (!isWanted()) {
      finish();
    } else if (!hasColdPlain() && !hasColdTimed()) {
      new Turns(relay, lane, picks).chooseResident(jobsMax());
      fillUp();
    } else if (relay.tenantReads().hasTime()) {
      walk(lane.turns());
    } else {
      new Turns(relay, lane, picks).chooseOneRound(Math.ceilDiv(jobsMax(), 2));
      fillUp();
    }
  }

  private void walk(TurnState turns) {
    if (!hasColdTimed()) {
      turns.forgetTimed();
    }
    Position from = lane.coldPlainFrom();
    relay
        .tenantReads()
        .walk(
            lane.name(),
            turns.beginWalk(
                from,
                relay.leader().store().durable().coldBelow(),
                relay.lanes().tenants().areLimitedIn(lane.name().queue())),
            hasColdTimed() ? turns.lendTimed(lane.coldTimedFrom()) : null,
            jobsMax(),
            pull.bytesMax(),
            walked -> {
              if (relay.isStopped()) {
                return;
              }
              loadedByWalk = walked.loaded();
              handOver(walked.lap().apart(), from);
              if (new Turns(relay, lane, picks)
                      .choose(walked.lap(), walked.timed(), isWanted() ? jobsMax() : 0)
                  || !walked.lap().apart().isEmpty()) {
                finish();
              } else {
                fillUp();
              }
            });
  }

  /** Has these tenants' lanes start on their cold jobs, long before the cursors come to those. */
  private void handOver(List<Long> tenants, Position from) {
    for (long tenant : tenants) {
      TypeName name = relay.lanes().tenants().nameOf(lane.name(), tenant);
      if (name.tenant() != null) {
        relay.lanes().lane(name).rewindPlain(from);
      }
      lane.turns().setTakenCold(JOBS_PER_READ_MAX);
    }
  }

  /** A job that was left for its size keeps its turn for the next pull. */
  private void fillUp() {
    if (chosen.size() >= jobsMax()
        || picks.isOutOfRoom()
        || picks.handedOver() >= HANDED_OVER_MAX) {
      finish();
    } else {
      readInOrder();
    }
  }

  private void read(int count) {
    lane.scan(
        reads,
        count,
        pull.retriesOnly(),
        pull.retriesOnly(),
        clock.monotonicMillis(),
        (plain, timed) -> {
          if (relay.isStopped()) {
            return;
          }
          if (choose(plain, timed)) {
            // A long stretch of finished jobs, as after a change of leader.
            read(Math.min(JOBS_PER_READ_MAX, count * 8));
          } else {
            chooseNewestIfAsked();
            finish();
          }
        });
  }

  /** Other shards may have jobs that belong in the gap, which only the dispatcher can know. */
  private boolean followsGap(JobRef job, long now) {
    if (chosen.isEmpty() || pull.retriesOnly() || lane.hasTenants()) {
      return false;
    }
    long last = chosen.getLast().atMillis();
    return job.atMillis() - last > Math.max(Lane.AGE_ERROR_MILLIS_MAX, (now - last) / 4);
  }

  private void chooseNewestIfAsked() {
    JobRef job = pull.newestToo() != null && isWanted() ? lane.lastResidentPlain() : null;
    if (job != null && picks.offer(job, pull.jobsMax()) != Picks.Result.LEFT) {
      lane.take(job);
    }
  }

  private boolean isWanted() {
    return session != null && session.isInRound(round) && lane.queue().feeds(session);
  }

  /** Returns true if nothing was found, and reading on may find something. */
  private boolean choose(Stretch plain, Stretch timed) {
    long now = clock.wallMillis();
    List<JobRef> jobs = plain.jobs();
    int ready = prompt || pull.retriesOnly() || !isWanted() ? jobs.size() : lane.countFetched(jobs);
    JobRef unfetched = ready < jobs.size() ? jobs.get(ready) : null;
    Source coldPlain =
        Source.cold(
            jobs.subList(0, ready), unfetched != null || !plain.next().equals(Position.END));
    Source coldTimed = Source.cold(timed.jobs(), timed.next().atMillis() <= now);
    Source residentRetries = new Source(lane::firstResidentRetry, lane::take, false);
    List<Source> sources =
        pull.retriesOnly()
            ? List.of(coldTimed, residentRetries)
            : List.of(
                coldPlain,
                coldTimed,
                new Source(lane::firstResidentPlain, lane::take, false),
                new Source(lane::firstResidentDelayed, lane::take, false),
                residentRetries);
    int jobsMax = isWanted() ? pull.jobsMax() : 0;
    Position firstPassed = Position.END;
    boolean unread;
    while (true) {
      Source oldest = oldestDue(sources, now);
      JobRef job = oldest == null ? null : oldest.head;
      unread =
          (coldPlain.needsReading() && !pull.retriesOnly())
              || (coldTimed.needsReading()
                  && (job == null || job.atMillis() >= timed.next().atMillis()));
      if (unread || oldest == null || job == null) {
        break;
      }
      Picks.Result result;
      if (pull.retriesOnly() && job.status() != null && Lane.isDelayed(job)) {
        result = picks.dismiss(job);
        firstPassed = result == null ? firstPassed.min(Position.of(job)) : firstPassed;
      } else {
        result = picks.offer(job, followsGap(job, now) ? 0 : jobsMax);
      }
      if (result == Picks.Result.LEFT) {
        break;
      }
      oldest.advance();
    }
    JobRef nextPlain = coldPlain.head != null ? coldPlain.head : unfetched;
    Position nextTimed = coldTimed.head != null ? Position.of(coldTimed.head) : timed.next();
    lane.advanceTo(
        nextPlain != null ? Position.of(nextPlain) : plain.next(),
        pull.retriesOnly() ? lane.advanceRetriesTo(nextTimed, firstPassed) : nextTimed,
        nextPlain != null || jobs.isEmpty() ? nextPlain : jobs.getLast());
    if (coldPlain.head == null && unfetched != null) {
      boolean areLast = plain.next().equals(Position.END);
      lane.fetch(jobs.subList(ready, jobs.size()), areLast, announcing(relay, lane));
      return false;
    }
    return chosen.isEmpty() && unread && picks.handedOver() < HANDED_OVER_MAX;
  }

  /** A dispatcher that was told to wait for a fetch pulls again only when it hears this. */
  private static Runnable announcing(Relay relay, Lane lane) {
    return () -> {
      if (!relay.isStopped()) {
        Session target = lane.queue().target();
        if (target != null && lane.queue().feeds(target)) {
          lane.setAnnounced(true);
          target.announce(lane.tell(relay.platform().clock().wallMillis()));
        }
        lane.changed();
      }
    };
  }

  private static @Nullable Source oldestDue(List<Source> sources, long nowMillis) {
    Source oldest = null;
    JobRef first = null;
    for (Source source : sources) {
      if (source.head != null
          && source.head.isDue(nowMillis)
          && (first == null || JobRef.BY_DUE_TIME.compare(source.head, first) < 0)) {
        oldest = source;
        first = source.head;
      }
    }
    return oldest;
  }

  static Relayed relayed(JobRef ref, Job job) {
    if (ref.status() != null && ref.state() instanceof Whole state) {
      Past past = state.past();
      Long expiresFrom = Status.expiryClockOf(state.payload());
      return new Relayed(
          ref.key(),
          past.attempts(),
          past.losses(),
          ref.dueAtMillis(),
          ref.shown(job),
          expiresFrom,
          past.placeMillis() == null ? null : true);
    }
    return new Relayed(ref.key(), 0, 0, ref.atMillis(), job);
  }

  private void finish() {
    nextBytes = picks.nextBytes();
    if (picks.handedOver() > 0 && lane.hasTenants()) {
      lane.turns().setTakenCold(Math.max(lane.turns().takenCold(), picks.handedOver()));
    }
    if (metered) {
      relay.drainMeter().took(chosen.size(), jobsMax());
    }
    if (session != null) {
      boolean wanted = isWanted();
      more = wanted && lane.nextDueAtMillis() <= clock.wallMillis();
      if (wanted) {
        // Fresh jobs flow again from now, not from after the read, or a busy lane would never
        // empty. Nor does a pull stop them: only the dispatcher knows whether they could start.
        lane.setHeld(lane.isHeld() && more);
      }
      lane.countLoading(1);
      Runnable serve = () -> load(loaded -> reply(Objects.requireNonNull(session), loaded));
      if (wanted && chosen.isEmpty()) {
        // The stream may have just taken the lane's jobs, and a poll ends on hearing of none.
        session.stream().afterLoads(serve);
      } else {
        serve.run();
      }
    }
    done.run();
    lane.endRead();
  }

  /**
   * Reads the newest payloads of as many of the chosen jobs, in order, as the pull has room for.
   */
  private void load(Consumer<Map<Long, Job>> done) {
    if (chosen.stream().allMatch(job -> job.version() == null)) {
      // Some may have been chosen before the last read, and have gone since.
      reads.load(
          lane.hasTenants()
              ? chosen.stream()
                  .filter(job -> relay.leader().store().contains(job.sequence()))
                  .toList()
              : chosen,
          loadedByWalk,
          done);
      return;
    }
    reads.findWithVersions(
        chosen.stream().mapToLong(JobRef::sequence).toArray(),
        found -> {
          List<JobRef> records = new ArrayList<>();
          long bytesLeft = pull.bytesMax();
          for (JobRef job : chosen) {
            JobRef record = found.get(job.newestSequence());
            bytesLeft -= record == null ? 0 : Picks.estimatedWeight(record);
            if (record != null && bytesLeft < 0) {
              nextBytes = records.isEmpty() ? Picks.estimatedWeight(record) : 0;
              more = true;
              break;
            } else if (record != null) {
              records.add(record);
            }
          }
          reads.load(records, done);
        });
  }

  private void reply(Session to, Map<Long, Job> loaded) {
    lane.countLoading(-1);
    if (!prompt) {
      relay.pullWindow().leave(jobsMax());
    }
    if (relay.isStopped() || !to.isInRound(round)) {
      return;
    }
    List<Relayed> jobs = new ArrayList<>(chosen.size());
    long bytesLeft = pull.bytesMax();
    for (JobRef ref : chosen) {
      Dispatched out = inFlight.heldBy(to, ref.sequence());
      JobRef latest = out == null ? ref : Objects.requireNonNullElse(out.job(), ref);
      Job job =
          isSame(latest, ref)
              ? loaded.get(ref.newestSequence())
              : picks.editOf(latest, clock.wallMillis());
      if (job != null
          && job.weightBytes() <= bytesLeft
          && out != null
          && picks.equals(out.loadingFor())) {
        out.setLoading(false);
        bytesLeft -= job.weightBytes();
        jobs.add(relayed(latest, job));
      } else {
        nextBytes = job != null && jobs.isEmpty() && nextBytes == 0 ? job.weightBytes() : nextBytes;
        inFlight.takeBack(to, ref.sequence());
      }
    }
    answer(to, jobs, jobs.isEmpty() ? nextBytes : 0);
  }

  @SuppressWarnings("ReferenceEquality") // A changed job has a new JobRef.
  private static boolean isSame(JobRef one, JobRef other) {
    return one == other;
  }

  /** The answer also settles whether the dispatcher knows of waiting jobs. */
  private void answer(Session to, List<Relayed> jobs, int tooLargeBytes) {
    boolean feeds = lane.queue().feeds(to);
    boolean moreWait = feeds && (more || lane.isHeld() || lane.isPartial() || tooLargeBytes > 0);
    if (feeds) {
      lane.setAnnounced(moreWait && lane.isDue());
    }
    long oldest = lane.tell(clock.wallMillis()).oldestDueAtMillis();
    to.answer(
        new Pulled(
            pull.name(),
            jobs,
            moreWait,
            moreWait && lane.isFetching() && !pull.retriesOnly(),
            tooLargeBytes,
            oldest,
            lane.hasTenants() ? true : null));
  }
}

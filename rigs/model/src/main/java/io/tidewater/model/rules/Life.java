package io.tidewater.model.rules;

import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Answer.Offer;
import io.tidewater.model.history.Call;
import io.tidewater.model.history.Call.Action;
import io.tidewater.model.history.Call.Field;
import io.tidewater.model.history.Call.Taker;
import io.tidewater.model.history.Call.Upset;
import io.tidewater.model.history.Exchange;
import io.tidewater.model.history.Span;
import io.tidewater.model.rules.State.Dead;
import io.tidewater.model.rules.State.Hold;
import io.tidewater.model.rules.State.Job;
import io.tidewater.model.rules.State.Lease;
import io.tidewater.model.rules.State.Payload;
import io.tidewater.model.rules.State.Running;
import io.tidewater.model.rules.State.Tries;
import io.tidewater.model.rules.State.Waiting;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The life of a job in one queue, as the manual tells it. Each rule takes a state and gives all
 * that may follow. It gives none if that state cannot have given the answer.
 */
final class Life {
  private static final String EXPIRED = "expired";
  private static final String LEASE_EXPIRED = "the lease expired";
  private static final String SALVAGED = "salvaged: it may have finished elsewhere since";
  private static final int LOSSES_SPARED_MAX = 8;

  private final String queue;
  private final Timeline timeline;
  private final Policies policies;
  private final Slots slots;

  Life(String queue, Timeline timeline, Policies policies, Slots slots) {
    this.queue = queue;
    this.timeline = timeline;
    this.policies = policies;
    this.slots = slots;
  }

  // What producers do.

  Stream<State> enqueue(State state, Call.Enqueue call, Exchange exchange) {
    Span now = timeline.of(exchange);
    Span due = now.plus(call.delayMillis());
    Payload payload = new Payload(call.payload(), now, due, call.expiresInMillis(), List.of());
    Job job = state.live();
    if (call.runAgain() && call.name().orderKey() != null) {
      return when(exchange.allows(new Answer.Invalid()), state);
    }
    if (exchange.answer() instanceof Answer.NoRoom) {
      return when(timeline.mayLackRoom() && (job == null || call.runAgain()), state);
    }
    if (job != null
        && call.runAgain()
        && !(call.type().equals(job.type()) && call.standing().equals(job.standing()))) {
      return when(exchange.allows(new Answer.Invalid()), state);
    }
    if (job != null) {
      // A poll may hold the job for a moment and give it back, and the job has then started.
      Lease brief = new Lease("", now, 0, Taker.POLLER, job.tries());
      Job rerun = job.with(payload).with(Tries.none(due)).in(new Running(brief, now, false));
      boolean mayBeOut =
          job.phase() instanceof Waiting waiting
              && due(job, waiting).mayBeBy(now)
              && slots.isPolled(queue, exchange);
      Stream<Job> replaced = Stream.concat(replace(job, payload, now), when(mayBeOut, rerun));
      return (call.runAgain()
              ? replaced.map(state::with).map(next -> next.followingLetters(true))
              : Stream.of(state))
          .filter(_ -> exchange.allows(new Answer.Duplicate(job.type())));
    }
    Span held = heldUntil(state, state.dead(), now);
    boolean mayBeHeld = !call.runAgain() && held.mayBeAfter(now);
    boolean mayBeFree = call.runAgain() || held.mayBeBy(now);
    Job fresh =
        new Job(call.type(), call.standing(), null, payload, Tries.none(due), Waiting.from(now));
    return Stream.concat(
        when(
            mayBeHeld
                && (exchange.answer() instanceof Answer.Duplicate
                    || exchange.answer() instanceof Answer.Accepted),
            state),
        when(mayBeFree && exchange.allows(new Answer.Saved()), state.takenBy(fresh))
            .map(next -> next.followingLetters(call.runAgain())));
  }

  private Stream<Job> replace(Job job, Payload payload, Span now) {

    if (!(job.phase() instanceof Waiting waiting)) {
      return Stream.of(job.with(payload).with(Tries.none(payload.due())));
    }
    Job next = job.with(payload);
    return lifetimes(next, now)
        .map(millis -> millis > 0 ? next.with(job.tries().fromFirst()) : next)
        .map(each -> hold(each, waiting.hold(), now, waiting.until()));
  }

  // What workers do.

  Stream<State> offer(State state, Call.Poll poll, Offer offer, Span now) {
    Job job = state.live();
    if (job == null
        || !mayStart(job, poll, now)
        || !offer.type().equals(job.type())
        || (offer.standing() != null && !offer.standing().equals(job.standing()))
        || !offer.payload().equals(job.payload().text())
        || offer.attempt() != job.tries().used() + 1
        || leaseLengths(job, poll, now).noneMatch(millis -> millis == offer.leaseMillis())
        || (offer.key() != null && !Views.mayHaveKey(state, job, offer.key()))) {
      return Stream.of();
    }
    Job keyed = offer.key() == null ? job : job.keyed(offer.key());
    Job started = start(keyed, poll, offer.token(), offer.leaseMillis(), now);
    return (poll.taker() == Taker.WORKER ? begin(started, offer, now) : arrive(started, now))
        .map(state::with);
  }

  /** A worker tells the cluster of a start, though an upset may lose that word. */
  private Stream<Job> begin(Job started, Offer offer, Span now) {
    Running run = (Running) started.phase();
    Job job =
        started.in(new Running(run.lease(), run.ends().orLater(slots.renewedUntil(offer)), false));
    return Stream.concat(
        Stream.of(job.with(job.tries().expiringFrom(null))),
        timeline.isUpset(new Span(now.from(), timeline.doneBy(now.to())))
            ? arrive(job, now)
            : Stream.of());
  }

  /** The same poll lost the job before, unseen, and each time that cost an attempt. */
  Stream<State> offerAfterLosses(State state, Call.Poll poll, Offer offer, Span now) {
    int used = state.live() == null ? offer.attempt() : state.live().tries().used();
    return used + 1 >= offer.attempt()
        ? Stream.of()
        : offerUnseen(state, poll, now)
            .flatMap(lost -> pass(lost, now))
            .filter(back -> back.live() != null && back.live().tries().used() > used)
            .flatMap(back ->
                Stream.concat(
                    offer(back, poll, offer, now), offerAfterLosses(back, poll, offer, now)));
  }

  /** The job went to a poll whose caller never saw it. */
  Stream<State> offerUnseen(State state, Call.Poll poll, Span now) {
    Job job = state.live();
    // An upset may lose the release by which a worker takes back its word of a start.
    boolean mayKeepStart =
        poll.taker() == Taker.WORKER
            && timeline.isUpset(new Span(now.from(), timeline.doneBy(now.to())));
    return job == null || !mayStart(job, poll, now)
        ? Stream.of()
        : leaseLengths(job, poll, now)
            .map(millis -> start(job, poll, "", millis, now))
            .flatMap(sent ->
                Stream.concat(
                    Stream.concat(Stream.of(sent), arrive(sent, now)),
                    when(mayKeepStart, sent.with(sent.tries().expiringFrom(null)))))
            .map(state::with);
  }

  /** A job that has no expiry when a worker gets it counts as begun. */
  private Stream<Job> arrive(Job job, Span now) {
    return lifetimes(job, now)
        .map(millis -> millis == 0 ? job.with(job.tries().expiringFrom(null)) : job);
  }

  /** Promise 5: a poll that was open for all of this second got nothing, which needs a reason. */
  boolean mayPassOver(State state, Exchange poll, Span second) {
    Job job = state.live();
    return job == null
        || !(job.phase() instanceof Waiting waiting)
        || !wants((Call.Poll) poll.call(), job)
        || due(job, waiting).orLater(waiting.since()).mayBeAfter(second)
        || expiries(job, second).anyMatch(time -> time.mayBeBy(second))
        || setting(job, Field.PAUSED, second).anyMatch(flag -> flag > 0)
        || slots.mayHoldBack(poll, job.type(), second)
        || job.tries().losses() >= 2
        || timeline.isUpset(second);
  }

  boolean mayStart(Job job, Call.Poll poll, Span now) {
    return job.phase() instanceof Waiting waiting
        && wants(poll, job)
        && due(job, waiting).mayBeBy(now)
        && expiries(job, now).anyMatch(now.orLater(waiting.since())::mayBeBy)
        && setting(job, Field.PAUSED, now).anyMatch(flag -> flag == 0);
  }

  private static Job start(Job job, Call.Poll poll, String token, long millis, Span now) {
    Waiting waiting = (Waiting) job.phase();
    long earliest = now.orLater(waiting.since()).orLater(due(job, waiting)).from();
    Lease lease = new Lease(token, new Span(earliest, now.to()), millis, poll.taker(), job.tries());
    return job.with(job.payload().leasedAs(token))
        .in(new Running(lease, lease.since().plus(millis), false));
  }

  Stream<State> report(State state, Call.Report call, Exchange exchange) {
    Span now = timeline.of(exchange);
    boolean ok = exchange.allows(new Answer.Ok());
    Job job = state.live();
    if (job != null && job.phase() instanceof Running run && isOpen(state, call)) {
      return ok ? settle(state, job, run, call, now) : Stream.of();
    }
    if (call.action() == Action.COMPLETE) {
      return ok ? completeLate(state, call, now) : Stream.of();
    }
    return when(exchange.allows(new Answer.Stale()) || repeatsAnEnding(call, exchange), state);
  }

  /** The first try of a stale extension may have taken effect, if the lease was still open. */
  Stream<State> extendInVain(State state, Call.Report call, Span now) {
    Job job = state.live();
    return job != null && job.phase() instanceof Running run && isOpen(state, call)
        ? settle(state, job, run, call, now)
        : Stream.of();
  }

  static boolean isOpen(State state, Call.Report call) {
    return state.live() != null
        && state.live().phase() instanceof Running run
        && run.lease().token().equals(call.offer().token());
  }

  private Stream<State> settle(State state, Job job, Running run, Call.Report call, Span now) {
    Long millis = call.millis();
    if (call.action() == Action.EXTEND) {
      Span ends = now.plus(Objects.requireNonNullElse(millis, run.lease().millis()));
      Job begun = isOutdated(job, run) ? job : job.with(job.tries().expiringFrom(null));
      return Stream.of(state.with(begun.in(new Running(run.lease(), ends, true))));
    }
    if (millis != null && millis > 0 && (call.action() == Action.RELEASE || isOutdated(job, run))) {
      return Stream.of(state.with(hold(job, Hold.SNOOZE, now, now.plus(millis))));
    }

    if (call.action() == Action.RELEASE || isOutdated(job, run)) {
      return Stream.of(state.with(job.in(Waiting.from(now))));
    }
    Job charged = job.with(job.tries().charged(call.text()));
    return switch (call.action()) {
      case FAIL -> retry(state, charged, run, millis, now);
      case BURY -> bury(state, charged, now);
      default -> finish(state.with(null), job, call, now);
    };
  }

  /** A completion that says whether it finished the job. */
  Stream<State> forward(State state, Call.Forward call, Exchange exchange) {
    Job moved =
        state
            .jobs()
            .filter(job -> job.payload().leases().contains(call.offer().token()))
            .findAny()
            .orElse(null);
    return moved != null
        ? report(state, call.completion(), exchange)
            .map(next ->
                new State(next.live(), next.dead(), next.heldUntil(), state.ended())
                    .hidingEnds(moved))
        : when(exchange.allows(new Answer.Stale()), state);
  }

  State addCopy(State state, Offer original, Exchange exchange) {
    Job copy =
        Job.dueAtOnce(
            original.type(),
            Objects.requireNonNull(original.standing()),
            original.payload(),
            null,
            timeline.of(exchange));
    return exchange.allows(new Answer.Ok()) ? state.with(copy) : state;
  }

  /** It finishes its own job and payload, wherever they have got to, and no other. */
  private Stream<State> completeLate(State state, Call.Report call, Span now) {
    String token = call.offer().token();
    Job job =
        state.jobs().filter(any -> any.payload().leases().contains(token)).findAny().orElse(null);
    return job == null
        ? Stream.of(state)
        : finish(
            job.phase() instanceof Dead ? state.without(job) : state.with(null), job, call, now);
  }

  private boolean repeatsAnEnding(Call.Report call, Exchange exchange) {
    return call.action() != Action.EXTEND
        && slots.reportsOn(call.offer().token()).stream()
            .anyMatch(other ->
                !other.equals(exchange)
                    && !exchange.precedes(other)
                    && other.allows(new Answer.Ok())
                    && ((Call.Report) other.call()).action() == call.action());
  }

  // How runs and jobs end.

  private Stream<State> retry(State state, Job job, Running run, @Nullable Long asked, Span now) {
    if (run.lease().taker() == Taker.RECEIVER) {
      return Stream.of(
          state.with(hold(job, Hold.BACKOFF, now, now.plus(asked == null ? 0 : asked))));
    }
    int used = job.tries().used();
    return policies
        .during(queue, job.type(), Field.RETRY, now)
        .flatMap(waits -> {
          if (used > waits.value().size()) {
            return bury(state, job, now);
          }
          long wait = asked != null ? asked : waits.value().get(used - 1);
          long jitter = asked != null ? 0 : wait / 4;
          Span until = new Span(now.from() + wait, now.to() + wait + jitter);
          return Stream.of(state.with(hold(job, Hold.BACKOFF, now, until)));
        });
  }

  static Job hold(Job job, Hold why, Span now, Span until) {
    Tries tries = job.tries();
    Span due = until.orLater(job.payload().due());
    return job.with(tries.used() == 0 ? tries.expiringFrom(due) : tries)
        .in(new Waiting(now, why, until));
  }

  private Stream<State> bury(State state, Job job, Span now) {
    return Stream.of(
        state
            .with(null)
            .withDead(State.plus(state.dead(), job.in(new Dead(now, false, false, null)))));
  }

  private Stream<State> finish(State rest, Job job, Call.Report call, Span now) {
    return setting(job, Field.REMEMBER, now)
        .map(millis ->
            millis == 0 ? rest : rest.heldUntil(rest.heldUntil().orLater(now.plus(millis))))
        .flatMap(next -> keep(next, job, call, now));
  }

  Stream<State> keep(State rest, Job job, Call.@Nullable Report completion, Span now) {
    return setting(job, Field.KEEP_FINISHED, now)
        .map(millis ->
            millis == 0
                ? rest.hidingEnds(job)
                : rest.keeping(new State.Ended(job, completion, now, millis)));
  }

  // What time does.

  /** Every state that this one may have become, unasked, at some moment of the span. */
  Stream<State> pass(State state, Span now) {
    return passLive(state, now).flatMap(later -> ageOut(later, now));
  }

  private Stream<State> ageOut(State state, Span now) {
    Stream<State> states = Stream.of(state);
    for (Job letter : state.dead()) {
      states = states.flatMap(each -> ageOut(each, letter, now));
    }
    return states;
  }

  /** As a deletion does, it leaves the ID held. */
  private Stream<State> ageOut(State state, Job letter, Span now) {
    Dead dead = (Dead) letter.phase();
    if (dead.isSalvaged()) {
      return Stream.of(state);
    }
    Span died = dead.since();
    Stream<State> next = Stream.of();
    boolean mayStay = true;
    for (Policies.Period period :
        policies
            .during(queue, letter.type(), Field.KEEP_DEAD, new Span(died.from(), now.to()))
            .toList()) {
      Span due =
          died.plus(period.number())
              .orLater(new Span(period.maybe().from(), period.surely().from()));
      Span gone = new Span(due.from(), timeline.doneBy(due.to()));
      if (period.number() > 0 && gone.mayBeBy(now) && gone.mayBeBy(period.maybe())) {
        Span at = new Span(gone.from(), Math.min(gone.to(), now.to()));
        next =
            Stream.concat(
                next, Stream.of(Operations.delete(this, state, List.of(letter), at).state()));
        mayStay &= now.mayBeBy(gone) || gone.to() > period.surely().to();
      }
    }
    return Stream.concat(when(mayStay, state), next);
  }

  private Stream<State> passLive(State state, Span now) {
    Job job = state.live();
    if (job == null) {
      return Stream.of(state);
    }
    return job.phase() instanceof Running run
        ? passRunning(state, job, run, now)
        : passWaiting(state, job, (Waiting) job.phase(), now);
  }

  private Stream<State> passRunning(State state, Job job, Running run, Span now) {
    Span ended = new Span(run.ends().from(), timeline.doneBy(run.ends().to()));
    Stream<State> next = ended.mayBeBy(now) ? runOut(state, job, run, ended) : Stream.of();
    Span since = run.lease().since();
    Span young = new Span(since.from(), Math.min(now.to(), timeline.doneBy(since.to())));
    if (!run.renewed() && timeline.has(Upset::losesDispatcher, young)) {
      next = Stream.concat(next, forget(job, run).map(state::with));
    }
    if (run.lease().taker() == Taker.WORKER && run.lease().token().isEmpty()) {
      next = Stream.concat(next, Stream.of(state.with(releaseUnseen(job, run))));
    }
    return Stream.concat(
        when(now.mayBeBy(ended), state), next.flatMap(each -> passLive(each, now)));
  }

  /** A worker that stops gives back what it has. That has not begun, whatever it had told. */
  private static Job releaseUnseen(Job job, Running run) {
    Job back = job.in(Waiting.from(run.lease().since()));
    return isOutdated(job, run) ? back : back.with(run.lease().before());
  }

  /** A lease that goes with its dispatcher before it is on record was as good as never given. */
  private Stream<Job> forget(Job job, Running run) {
    Job waiting = job.with(run.lease().before()).in(Waiting.from(run.lease().since()));
    return isOutdated(job, run)
        ? replace(waiting, job.payload(), job.payload().enqueued())
        : Stream.of(waiting);
  }

  private Stream<State> runOut(State state, Job job, Running run, Span now) {
    Job lost = job.with(job.tries().lost());
    Span open = new Span(run.lease().since().from(), now.to());
    // A shard that was late to record the lease keeps the job until the end that it recorded.
    Span until = timeline.isUpset(open) ? now : Span.LONG_AGO;
    State spared = state.with(lost.in(new Waiting(now, Hold.NONE, until)));
    boolean isSpared =
        slots.surelyHasCompany(run.lease().token())
            && job.tries().losses() < LOSSES_SPARED_MAX
            && !timeline.isUpset(open);
    if (isOutdated(job, run) || isSpared) {
      return Stream.of(spared);
    }
    boolean mayBeSpared =
        run.lease().taker() != Taker.RECEIVER
            && (slots.mayHaveCompany(run.lease().token(), open) || timeline.isUpset(open));
    return Stream.concat(
        when(mayBeSpared, spared),
        retry(state, lost.with(lost.tries().charged(LEASE_EXPIRED)), run, null, now));
  }

  private Stream<State> passWaiting(State state, Job job, Waiting waiting, Span now) {
    Span from = job.tries().expiresFrom();
    if (from == null) {
      return Stream.of(state);
    }
    Long own = job.payload().expiresIn();
    Span waited = new Span(waiting.since().from(), now.to());
    List<Policies.Period> periods =
        own != null
            ? Policies.always(List.of(own))
            : policies.during(queue, job.type(), Field.EXPIRES, waited).toList();
    Job expired = job.with(new Tries(0, 0, EXPIRED, null));
    Stream<State> next = Stream.of();
    boolean mayLive = true;
    for (Policies.Period period : periods) {
      Span set = new Span(period.maybe().from(), period.surely().from());
      Span due = from.plus(period.number()).orLater(waiting.since()).orLater(set);
      Span died = new Span(due.from(), timeline.doneBy(due.to()));
      if (period.number() > 0 && died.mayBeBy(now) && died.mayBeBy(period.maybe())) {
        next = Stream.concat(next, bury(state, expired, died));
        mayLive &= now.mayBeBy(died) || died.to() > period.surely().to();
      }
    }
    return Stream.concat(when(mayLive, state), next);
  }

  /** A job keeps all but its key, and one that ran waits until its lease would have ended. */
  Stream<State> restore(State state, Span now) {
    State rest = state.withDead(state.dead().stream().map(job -> job.keyed(null)).toList());
    rest =
        new State(
            null,
            rest.dead(),
            rest.heldUntil(),
            rest.ended().stream()
                .map(old ->
                    new State.Ended(
                        old.job().keyed(null), old.completion(), old.at(), old.keepMillis()))
                .toList());
    Job job = state.live() == null ? null : state.live().keyed(null);
    if (job == null || !(job.phase() instanceof Running run)) {
      return Stream.of(rest.with(job));
    }
    Job waiting =
        job.in(
            new Waiting(
                now,
                Hold.OLD_LEASE,
                new Span(run.ends().from(), timeline.doneBy(run.ends().to()))));
    return Stream.of(
        rest.with(
            isOutdated(job, run)
                ? waiting
                : waiting.with(job.tries().charged(job.tries().error()))));
  }

  /**
   * Its job becomes a salvaged letter, and the records of its finished jobs are lost. But a shard
   * so young that its log has all its entries is rebuilt from those.
   */
  Stream<State> salvage(State state, Span now) {
    Stream<State> salvaged =
        restore(state, now)
            .map(back ->
                new State(null, lettersAfterSalvage(back, now), back.heldUntil(), List.of()));
    return Stream.concat(Stream.of(state), salvaged);
  }

  private static List<Job> lettersAfterSalvage(State state, Span now) {
    return state.live() == null
        ? state.dead()
        : State.plus(state.dead(), inDoubt(state.live(), now));
  }

  /** The salvaged letter of a waiting job. */
  static Job inDoubt(Job job, Span now) {
    Tries tries = job.tries();
    String error = SALVAGED + (tries.error().isEmpty() ? "" : "; " + tries.error());
    return job.with(new Tries(tries.used(), tries.losses(), error, null))
        .in(new Dead(now, false, false, due(job, (Waiting) job.phase())));
  }

  // Terms.

  /** Dead letters hold their ID by the policy of the moment, until a later job takes it. */
  Span heldUntil(State state, List<Job> letters, Span now) {
    Span until = state.heldUntil();
    for (Job letter : letters) {
      Dead dead = (Dead) letter.phase();

      var millis =
          policies
              .during(queue, letter.type(), Field.REMEMBER, now)
              .mapToLong(period -> dead.isFollowed() || dead.isSalvaged() ? 0 : period.number())
              .summaryStatistics();
      long least = millis.getMin();
      until =
          until.orLater(
              new Span(
                  least == 0 ? 0 : dead.since().from() + least,
                  millis.getMax() == 0 ? 0 : dead.since().to() + millis.getMax()));
    }
    return until;
  }

  static Span due(Job job, Waiting waiting) {
    return job.payload().due().orLater(waiting.until());
  }

  /** Whether the job has had a new payload since this run began. */
  static boolean isOutdated(Job job, Running run) {
    return !job.payload().leases().contains(run.lease().token());
  }

  /** The times after which the job may not start. */
  private Stream<Span> expiries(Job job, Span now) {
    Span from = job.tries().expiresFrom();
    return lifetimes(job, now)
        .map(millis -> from == null || millis == 0 ? now.plus(Span.NEVER) : from.plus(millis));
  }

  private Stream<Long> lifetimes(Job job, Span now) {
    Long own = job.payload().expiresIn();
    return own != null ? Stream.of(own) : setting(job, Field.EXPIRES, now);
  }

  private Stream<Long> leaseLengths(Job job, Call.Poll poll, Span now) {
    Long asked = poll.leaseMillis();
    return asked != null ? Stream.of(asked) : setting(job, Field.LEASE, now);
  }

  Stream<Long> setting(Job job, Field field, Span now) {
    return policies.numbers(queue, job.type(), field, now);
  }

  Stream<Boolean> isSetForAnyType(Field field, Span now) {
    return policies.isSetForAnyType(queue, field, now);
  }

  private static boolean wants(Call.Poll poll, Job job) {
    return poll.type() == null || poll.type().equals(job.type());
  }

  static <T> Stream<T> when(boolean possible, T value) {
    return possible ? Stream.of(value) : Stream.of();
  }
}

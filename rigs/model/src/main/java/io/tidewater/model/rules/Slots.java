package io.tidewater.model.rules;

import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Answer.Offer;
import io.tidewater.model.history.Call;
import io.tidewater.model.history.Call.Action;
import io.tidewater.model.history.Call.Field;
import io.tidewater.model.history.Call.Upset;
import io.tidewater.model.history.Exchange;
import io.tidewater.model.history.Name;
import io.tidewater.model.history.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rules that span IDs, which are those of limits. They need only what workers saw. */
final class Slots {
  /** A poll is answered by one dispatcher, while another's jobs may still be on their way back. */
  private static final long GIVE_BACK_NANOS = 10_000_000;

  /** A lease was open at most during {@code maybe}, and at least during {@code surely}. */
  private record Slot(
      Exchange poll, Offer offer, Span granted, Span maybe, Span surely, long runsOutBy) {
    String queue() {
      return offer.name().queue();
    }
  }

  private record Arrival(Name name, String type) {}

  private final List<Exchange> history;
  private final Set<Arrival> arrivals = new HashSet<>();
  private final Set<String> forwarded = new HashSet<>();
  private final Timeline timeline;
  private final Policies policies;
  private final Renewals renewals;
  private final Map<String, List<Exchange>> reports = new HashMap<>();
  private final List<Slot> slots = new ArrayList<>();

  Slots(List<Exchange> exchanges, Timeline timeline, Policies policies) {
    for (Exchange each : exchanges) {
      if (each.call() instanceof Call.Forward forward) {
        forwarded.add(forward.offer().token());
        arrivals.add(new Arrival(forward.copy(), forward.offer().type()));
      } else if (each.call() instanceof Call.Enqueue job) {
        arrivals.add(new Arrival(job.name(), job.type()));
      }
    }
    history = exchanges.stream().map(Slots::asWorkerSawIt).toList();
    this.timeline = timeline;
    this.policies = policies;
    renewals = new Renewals(history, timeline);
    for (Exchange each : history) {
      if (each.call() instanceof Call.Report report) {
        reports.computeIfAbsent(report.offer().token(), _ -> new ArrayList<>()).add(each);
      }
    }
    for (Exchange each : history) {
      if (each.answer() instanceof Answer.Offers(var offers)) {
        offers.forEach(offer -> slots.add(slotOf(each, offer)));
      }
    }
  }

  private static Exchange asWorkerSawIt(Exchange any) {
    return any.call() instanceof Call.Forward forward
        ? new Exchange(
            any.number(),
            any.startNanos(),
            any.endNanos(),
            forward.completion(),
            any.answer() instanceof Answer.Ok ? any.answer() : new Answer.Unknown())
        : any;
  }

  /** Null if its poll gave no name. */
  @Nullable String workerOf(Offer offer) {
    return ((Call.Poll) pollOf(offer).call()).worker();
  }

  /** When a worker's lease would run out. */
  Span renewedUntil(Offer offer) {
    return renewals.endOf(pollOf(offer), offer);
  }

  private Exchange pollOf(Offer offer) {
    return slots.stream().filter(slot -> slot.offer.equals(offer)).findAny().orElseThrow().poll;
  }

  List<Exchange> reportsOn(String token) {
    return reports.getOrDefault(token, List.of());
  }

  /** Whether a job of such an ID may have been leased to this poll, and not reached its caller. */
  boolean mayHaveLostJobs(Exchange poll, Predicate<Name> ids) {
    // SQS counts every receive, also one whose lease ran out while a recovering shard recorded it.
    return poll.isUnknown()
        || (outlastedALease(poll) && mayAwaitRecord(poll, ids))
        || (poll.call() instanceof Call.Poll call
            && call.taker() != Call.Taker.POLLER
            && timeline.isUpset(timeline.of(poll)))
        || timeline.has(upset -> upset != Upset.BUSY, timeline.of(poll));
  }

  /** Slow reads can hold up the record of a limited job's lease until that has run out. */
  private boolean outlastedALease(Exchange poll) {
    Span call = timeline.of(poll);
    return poll.answer() instanceof Answer.Offers(var offers)
        && offers.stream().anyMatch(offer -> offer.leaseMillis() <= call.to() - call.from())
        && history.stream()
            .anyMatch(each -> each.call() instanceof Call.SlowReads && !poll.precedes(each));
  }

  /**
   * A lease can be recorded for a worker that then stops, and so be given back unseen. These are
   * the workers to which that may have happened with such a job, if they could be offered it.
   */
  Stream<Exchange> mayLeaseInVain(Name name, String type, Exchange during) {
    return history.stream()
        .filter(each ->
            gotNothing(each)
                && isWorker(each)
                && !each.precedes(during)
                && !during.precedes(each)
                && awaitsRecord(each, new Arrival(name, type)));
  }

  private boolean mayAwaitRecord(Exchange poll, Predicate<Name> ids) {
    return arrivals.stream().anyMatch(job -> ids.test(job.name) && awaitsRecord(poll, job));
  }

  private boolean awaitsRecord(Exchange poll, Arrival job) {
    String queue = ((Call.Poll) poll.call()).queue();
    return job.name.queue().equals(queue)
        && (job.name.orderKey() != null
            || Stream.of(Field.CONCURRENCY, Field.LIMIT)
                .flatMap(field -> policies.numbers(queue, job.type, field, timeline.of(poll)))
                .anyMatch(number -> number > 0));
  }

  /** Whether a poll may hold jobs that it will give back unseen. */
  boolean isPolled(String queue, Exchange during) {
    return history.stream()
        .anyMatch(each ->
            each.call() instanceof Call.Poll poll
                && poll.queue().equals(queue)
                && each.endNanos() + GIVE_BACK_NANOS > during.startNanos()
                && !during.precedes(each));
  }

  /** Whether another lease may have been open, and so may have been lost along with this one. */
  boolean mayHaveCompany(String token, Span open) {
    return hasUnseenLeases(open)
        || slots.stream()
            .anyMatch(slot -> !slot.offer.token().equals(token) && seemsOpen(slot).overlaps(open));
  }

  /** Whether a named poller got another such lease in the same reply, and reported on neither. */
  boolean surelyHasCompany(String token) {
    return slots.stream()
        .filter(own ->
            own.offer.token().equals(token)
                && own.poll.call() instanceof Call.Poll call
                && call.taker() == Call.Taker.POLLER
                && call.worker() != null
                && reportsOn(token).isEmpty())
        .anyMatch(own ->
            slots.stream()
                .anyMatch(other ->
                    other.poll.number() == own.poll.number()
                        && !other.offer.token().equals(token)
                        && other.offer.leaseMillis() == own.offer.leaseMillis()
                        && reportsOn(other.offer.token()).isEmpty()));
  }

  /** A move goes straight to the shard, so the dispatcher hears of no end to that run. */
  private Span seemsOpen(Slot slot) {
    return forwarded.contains(slot.offer.token())
        ? new Span(slot.granted.from(), slot.runsOutBy)
        : slot.maybe;
  }

  /** The job of each lease with this order key that may be open, seen or not. */
  Stream<Name> mayRunWithKeyOf(Name name, Span when) {
    Stream<Name> seen =
        slots.stream()
            .filter(slot -> slot.offer.name().sharesKeyWith(name) && slot.maybe.overlaps(when))
            .map(slot -> slot.offer.name());
    return hasUnseenLeases(when) ? Stream.concat(seen, Stream.of(name, name, name)) : seen;
  }

  /** Whether a limit may be why no job of the type starts. */
  boolean mayHoldBack(Exchange asker, String type, Span when) {
    String queue = ((Call.Poll) asker.call()).queue();
    List<Slot> open =
        slots.stream()
            .filter(slot -> slot.queue().equals(queue) && slot.maybe.overlaps(when))
            .toList();
    long unseen = hasUnseenLeases(when) ? Integer.MAX_VALUE : 0;
    long own = unseen + open.stream().filter(slot -> slot.offer.type().equals(type)).count();
    long sharing =
        unseen + open.stream().filter(slot -> mayShare(queue, slot.offer.type(), when)).count();

    return mayKeepLastSlot(asker, type, open, when)
        || policies.numbers(queue, type, Field.CONCURRENCY, when).anyMatch(n -> n > 0 && own >= n)
        || (mayShare(queue, type, when)
            && policies.sharedConcurrency(queue, when).anyMatch(n -> sharing >= n))
        || (policies.numbers(queue, type, Field.RATE, when).anyMatch(n -> n > 0)
            && mayAwaitTurn(queue, type, when));
  }

  /** A rate spaces starts by up to a second. A change of limits starts that second again. */
  private boolean mayAwaitTurn(String queue, String type, Span when) {
    long last =
        slots.stream()
            .filter(slot ->
                slot.queue().equals(queue)
                    && slot.offer.type().equals(type)
                    && slot.granted.mayBeBy(when))
            .mapToLong(slot -> slot.granted.to())
            .max()
            .orElse(0);
    return last >= when.from() - 1_000
        || history.stream()
            .anyMatch(each ->
                Policies.changesLimit(each.call())
                    && timeline.of(each).overlaps(new Span(when.from() - 1_000, when.to())));
  }

  /**
   * Polls or workers side by side are a pool. A type that runs a job there may have to leave the
   * last free slot to the pool's other types.
   */
  private boolean mayKeepLastSlot(Exchange asker, String type, List<Slot> open, Span when) {
    Call.Poll call = (Call.Poll) asker.call();
    List<Exchange> past = history.stream().filter(each -> timeline.of(each).mayBeBy(when)).toList();
    List<Exchange> pool =
        past.stream()
            .filter(each -> each.call() instanceof Call.Poll poll && areOfOnePool(call, poll))
            .toList();
    boolean runsInPool =
        open.stream().anyMatch(slot -> slot.offer.type().equals(type) && pool.contains(slot.poll));
    boolean isKnownAsPool =
        isWorker(asker)
            || IntStream.range(1, pool.size())
                .anyMatch(i -> !pool.get(i - 1).precedes(pool.get(i)));
    return call.type() == null
        && runsInPool
        && isKnownAsPool
        && pool.stream().noneMatch(other -> !other.equals(asker) && idlesThrough(other, when))
        && past.stream()
            .anyMatch(each ->
                each.call() instanceof Call.Enqueue job
                    && job.name().queue().equals(call.queue())
                    && !job.type().equals(type));
  }

  private boolean idlesThrough(Exchange poll, Span second) {
    long from = timeline.of(poll).from();
    return gotNothing(poll)
        && from <= second.from()
        && from + ((Call.Poll) poll.call()).waitMillis() >= second.from() + 1_000;
  }

  /** Fails if one of the poll's jobs started beyond a limit. */
  void check(Exchange poll) {
    for (Slot slot : slots) {
      if (slot.poll.number() != poll.number()) {
        continue;
      }
      Predicate<Slot> sameType = other -> other.offer.type().equals(slot.offer.type());
      Predicate<Slot> shares = other -> least(other, Field.LIMIT, slot.granted) > 0;
      Predicate<Slot> open = other -> isCountedAtStartOf(slot, other);
      require(
          slot, "concurrency", numbers(slot, Field.CONCURRENCY, slot.granted), sameType.and(open));
      require(
          slot,
          "key_concurrency",
          numbers(slot, Field.KEY_CONCURRENCY, slot.granted),
          other -> other.offer.name().sharesKeyWith(slot.offer.name()) && isOpenAt(slot, other));
      if (shares.test(slot)) {
        require(
            slot,
            "shared limit",
            policies.sharedConcurrency(slot.offer.name().queue(), slot.granted),
            shares.and(open));
      }
      Span second = new Span(slot.granted.to() - 999, slot.granted.to());
      require(
          slot,
          "rate",
          numbers(slot, Field.RATE, second),
          sameType.and(other ->
              other.granted.from() >= second.from()
                  && other.granted.to() <= second.to()
                  && areOfOneCluster(other.poll, slot.poll)));
    }
  }

  private boolean areOfOneCluster(Exchange earlier, Exchange later) {
    return history.stream()
        .noneMatch(each ->
            each.call() instanceof Call.Disturb(var upset)
                && upset.replacesCluster()
                && earlier.precedes(each)
                && each.precedes(later));
  }

  private void require(Slot slot, String what, Stream<Long> limits, Predicate<Slot> counted) {
    long limit = limits.mapToLong(n -> n == 0 ? Long.MAX_VALUE : n).max().orElseThrow();
    if (limit == Long.MAX_VALUE) {
      return;
    }
    List<Offer> offers =
        slots.stream()
            .filter(other -> other.queue().equals(slot.queue()) && counted.test(other))
            .map(Slot::offer)
            .toList();
    if (offers.size() > limit && offers.contains(slot.offer)) {
      throw new Mismatch(slot.poll, "a " + what + " of " + limit + " is passed by " + offers);
    }
  }

  private static boolean isOpenAt(Slot start, Slot other) {
    return other.equals(start)
        || (other.poll.endNanos() <= start.poll.endNanos()
            && other.surely.to() > start.granted.to());
  }

  private boolean isCountedAtStartOf(Slot slot, Slot other) {
    if (other.equals(slot)) {
      return true;
    }
    if (!isOpenAt(slot, other)) {
      return false;
    }
    if (least(other, Field.CONCURRENCY, other.granted) + least(other, Field.LIMIT, other.granted)
        > 0) {
      return true;
    }
    // A lease from before the limit is not on record in its first second.
    Span young = new Span(other.granted.from(), timeline.doneBy(other.granted.to()));
    return other.poll.precedes(slot.poll) && !timeline.has(Upset::losesDispatcher, young);
  }

  private boolean hasUnseenLeases(Span when) {
    return history.stream()
        .anyMatch(each ->
            each.call() instanceof Call.Poll
                && timeline.of(each).mayBeBy(when)
                && mayHaveLostJobs(each, _ -> true));
  }

  private boolean mayShare(String queue, String type, Span when) {
    return policies.numbers(queue, type, Field.LIMIT, when).anyMatch(flag -> flag > 0);
  }

  private long least(Slot slot, Field field, Span when) {
    return numbers(slot, field, when).min(Long::compare).orElseThrow();
  }

  private Stream<Long> numbers(Slot slot, Field field, Span when) {
    return policies.numbers(slot.queue(), slot.offer.type(), field, when);
  }

  private static boolean gotNothing(Exchange any) {
    return any.answer().equals(new Answer.Offers(List.of()));
  }

  private static boolean areOfOnePool(Call.Poll one, Call.Poll other) {
    return (one.taker() == Call.Taker.WORKER) == (other.taker() == Call.Taker.WORKER)
        && one.queue().equals(other.queue())
        && Objects.equals(one.type(), other.type());
  }

  private static boolean isWorker(Exchange poll) {
    return ((Call.Poll) poll.call()).taker() == Call.Taker.WORKER;
  }

  private Slot slotOf(Exchange poll, Offer offer) {
    Span granted = timeline.of(poll);
    List<Exchange> extensions = new ArrayList<>();
    long mayEnd = Span.NEVER;
    long hasEnded = Span.NEVER;
    for (Exchange each : reportsOn(offer.token())) {
      if (((Call.Report) each.call()).action() != Action.EXTEND) {
        mayEnd = Math.min(mayEnd, timeline.of(each).from());
        hasEnded = each.isUnknown() ? hasEnded : Math.min(hasEnded, timeline.of(each).to());
      } else if (each.allows(new Answer.Ok()) || timeline.isUpset(timeline.of(each))) {
        extensions.add(each);
      }
    }
    long runsOut = 0;
    for (Exchange grant : State.plus(extensions, poll)) {
      if (extensions.stream()
          .noneMatch(later -> later.answer() instanceof Answer.Ok && grant.precedes(later))) {
        Long asked = grant.call() instanceof Call.Report report ? report.millis() : null;
        Span ends = timeline.of(grant).plus(Objects.requireNonNullElse(asked, offer.leaseMillis()));
        if (isWorker(poll)) {
          Span renewed = renewals.endOf(poll, offer);
          long from = Math.min(renewed.from(), renewals.mayBeRefusedFrom(poll, offer));
          ends = ends.orLater(new Span(from, renewed.to()));
        }
        mayEnd = Math.min(mayEnd, ends.from());
        runsOut = Math.max(runsOut, timeline.doneBy(ends.to()));
      }
    }
    for (Exchange each : history) {
      if (each.call() instanceof Call.Disturb(var upset)
          && upset.savesJobsAnew()
          && poll.precedes(each)) {
        mayEnd = Math.min(mayEnd, timeline.of(each).from());
      }
    }
    Span maybe = new Span(granted.from(), Math.min(hasEnded, runsOut));
    return new Slot(poll, offer, granted, maybe, new Span(granted.to(), mayEnd), runsOut);
  }
}

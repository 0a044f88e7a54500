package io.tidewater.model.rules;

import io.tidewater.model.history.Call;
import io.tidewater.model.history.Exchange;
import io.tidewater.model.history.Span;
import io.tidewater.model.rules.Operations.Counted;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The states that one ID may be in, given every order in which its open calls may take effect. */
final class Possibilities {
  private static final int BRANCHES_MAX = 5_000;
  private static final int RECURRENCES_MAX = 4;

  /** What a rule counts where the call has yet to take its second step. */
  static final long HALFWAY = -1;

  /**
   * What a call does to this ID, at one moment from {@code startNanos} until its answer.
   *
   * @param second the rule for a later moment, after one that counted {@link #HALFWAY}
   */
  record Effect(
      Exchange exchange,
      long startNanos,
      Function<State, Stream<Counted>> rule,
      Function<State, Stream<State>> second) {
    Effect(Exchange exchange, long startNanos, Function<State, Stream<Counted>> rule) {
      this(exchange, startNanos, rule, Stream::of);
    }

    private Stream<Counted> on(Branch branch, State state) {
      return isHalfway(branch)
          ? second.apply(state).map(next -> new Counted(next, -HALFWAY))
          : rule.apply(state);
    }

    private boolean isHalfway(Branch branch) {
      return branch.counts.getOrDefault(exchange.number(), 0L) == HALFWAY;
    }

    /** A bulk operation goes job by job, so it may meet an ID again once that has another. */
    private boolean mayFollow(Branch branch) {
      Long counted = branch.counts.get(exchange.number());
      return counted == null
          || isHalfway(branch)
          || (exchange.call() instanceof Call.Bulk bulk
              && !bulk.dryRun()
              && counted < RECURRENCES_MAX);
    }
  }

  /** With the open calls that have taken effect already, and what each counted. */
  private record Branch(State state, Map<Integer, Long> counts) {}

  private final Life life;
  private final Timeline timeline;
  private final List<Effect> open = new ArrayList<>();
  private Set<Branch> branches = Set.of(new Branch(State.FREE, Map.of()));

  private long changedAtMillis;

  Possibilities(Life life, Timeline timeline) {
    this.life = life;
    this.timeline = timeline;
  }

  Life life() {
    return life;
  }

  List<State> states() {
    return branches.stream().map(Branch::state).distinct().toList();
  }

  /** Those that it may be in at some moment of the span, if no call changes it. */
  Stream<State> statesDuring(Span when) {
    return states().stream().flatMap(state -> life.pass(state, when));
  }

  boolean hasOpenCall() {
    return !open.isEmpty();
  }

  boolean hasOpenCallBeside(Exchange own) {
    return open.stream().anyMatch(effect -> effect.exchange.number() != own.number());
  }

  /** By when the latest call had ended that changed its states, or ruled some out. */
  long changedAtMillis() {
    return changedAtMillis;
  }

  void begin(Effect effect) {
    open.add(effect);
  }

  /**
   * Makes the call take effect, after any others that may have. Returns what it may have counted.
   */
  Set<Long> apply(Exchange ending) {
    Effect last =
        open.stream()
            .filter(effect -> effect.exchange.number() == ending.number())
            .findAny()
            .orElseThrow();
    Set<Branch> seen = new HashSet<>(branches);
    List<State> before = states();
    ArrayDeque<Branch> unexplored = new ArrayDeque<>(branches);
    branches = new LinkedHashSet<>();
    while (!unexplored.isEmpty()) {
      if (seen.size() > BRANCHES_MAX) {
        throw new Undecided();
      }
      Branch branch = unexplored.remove();
      if (branch.counts.containsKey(ending.number()) && !last.isHalfway(branch)) {
        branches.add(branch);
        if (!last.mayFollow(branch)) {
          continue;
        }
      }
      for (Effect effect : open) {
        if (effect.startNanos < ending.endNanos() && effect.mayFollow(branch)) {
          after(branch, effect, ending.endNanos()).filter(seen::add).forEach(unexplored::add);
        }
      }
    }
    if (!states().equals(before)) {
      changedAtMillis = timeline.of(ending).to();
    }
    return branches.stream().map(branch -> countOf(branch, ending)).collect(Collectors.toSet());
  }

  /** Closes the call, and keeps the branches whose count fits its answer. */
  void end(Exchange ended, Predicate<Long> fits) {
    open.removeIf(effect -> effect.exchange.number() == ended.number());
    Set<Branch> kept = new LinkedHashSet<>();
    for (Branch branch : branches) {
      if (fits.test(countOf(branch, ended))) {
        Map<Integer, Long> counts = new HashMap<>(branch.counts);
        counts.remove(ended.number());
        kept.add(new Branch(branch.state, counts));
      }
    }
    branches = kept;
  }

  private Stream<Branch> after(Branch branch, Effect effect, long nowNanos) {
    return life.pass(branch.state, timeline.between(effect.startNanos, nowNanos))
        .flatMap(state -> effect.on(branch, state))
        .map(next -> {
          Map<Integer, Long> counts = new HashMap<>(branch.counts);
          counts.merge(effect.exchange.number(), next.count(), Long::sum);
          return new Branch(next.state(), counts);
        });
  }

  private static long countOf(Branch branch, Exchange exchange) {
    return Objects.requireNonNull(branch.counts.get(exchange.number()));
  }
}

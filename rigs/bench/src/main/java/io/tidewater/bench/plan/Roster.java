package io.tidewater.bench.plan;

import io.tidewater.bench.workload.Workload;
import io.tidewater.bench.workload.Workload.Action;
import io.tidewater.bench.workload.Workload.Change;
import io.tidewater.bench.workload.Workload.Pool;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** What happens to each worker and when. Workers are numbered in the order in which they join. */
public final class Roster {
  /** The time of the steps that happen before the run starts. */
  public static final double BEFORE = -1;

  public enum Move {
    JOIN,
    STOP,
    CRASH,
    FREEZE,
    WAKE
  }

  public record Step(double atSeconds, Move move, int worker, int pool) {}

  private final List<Step> steps = new ArrayList<>();
  private int workers;

  private Roster() {}

  /** In order of time. */
  public static List<Step> of(Workload workload) {
    Roster roster = new Roster();
    for (int pool = 0; pool < workload.pools().size(); pool++) {
      roster.plan(workload.pools().get(pool), pool, workload.deadlineSeconds());
    }
    roster.steps.removeIf(step -> step.atSeconds() >= workload.deadlineSeconds());
    roster.steps.sort(Comparator.comparingDouble(Step::atSeconds));
    return List.copyOf(roster.steps);
  }

  private record Life(int worker, double joinSeconds, double activeFromSeconds) {}

  private void plan(Pool pool, int index, double deadlineSeconds) {
    TreeSet<Life> byAge =
        new TreeSet<>(Comparator.comparingDouble(Life::joinSeconds).thenComparingInt(Life::worker));
    join(byAge, pool.workers(), BEFORE, index);
    for (Change change : pool.changes()) {
      double at = change.atSeconds();
      if (at >= deadlineSeconds) {
        break;
      }
      if (change.action() == Action.ADD) {
        join(byAge, change.workers(), at, index);
        continue;
      }
      List<Life> hit =
          byAge.stream().filter(l -> l.activeFromSeconds() <= at).limit(change.workers()).toList();
      for (Life life : hit) {
        byAge.remove(life);
        steps.add(new Step(at, Move.valueOf(change.action().name()), life.worker(), index));
        if (change.action() == Action.FREEZE) {
          steps.add(new Step(change.backSeconds(), Move.WAKE, life.worker(), index));
          byAge.add(new Life(life.worker(), life.joinSeconds(), change.backSeconds()));
        } else if (change.backSeconds() < deadlineSeconds) {
          join(byAge, 1, change.backSeconds(), index);
        }
      }
    }
  }

  private void join(Set<Life> lives, int count, double atSeconds, int pool) {
    for (int i = 0; i < count; i++) {
      lives.add(new Life(workers, atSeconds, atSeconds));
      steps.add(new Step(atSeconds, Move.JOIN, workers++, pool));
    }
  }
}

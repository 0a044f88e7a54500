package io.tidewater.model.script;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Takes steps and options out of a script for as long as it fails in the same way. */
public final class Shrinker {
  /** A step less shifts all later timing, so a race may need another seed to show again. */
  private static final List<Integer> SEEDS = List.of(1, 4, 16);

  private final Function<Script, Trial> play;
  private Trial smallest;
  private int seeds;

  private Shrinker(Trial failed, Function<Script, Trial> play) {
    this.play = play;
    smallest = failed;
  }

  public static Trial shrink(Trial failed, Function<Script, Trial> play) {
    Shrinker shrinker = new Shrinker(failed, play);
    for (int count : SEEDS) {
      shrinker.seeds = count;
      List<Step> before;
      do {
        before = shrinker.steps();
        shrinker.dropSteps();
        shrinker.dropOptions();
      } while (!shrinker.steps().equals(before));
    }
    return shrinker.smallest;
  }

  private void dropSteps() {
    for (int size = Math.ceilDiv(steps().size(), 2); size > 0; size /= 2) {
      for (int end = steps().size(); end > 0; end -= size) {
        List<Step> fewer = steps();
        fewer.subList(Math.max(0, end - size), end).clear();
        attempt(fewer);
      }
    }
  }

  private void dropOptions() {
    for (int i = 0; i < steps().size(); i++) {
      for (String option : steps().get(i).options()) {
        List<Step> plainer = steps();
        plainer.set(i, plainer.get(i).without(option));
        attempt(plainer);
      }
    }
  }

  private void attempt(List<Step> steps) {
    for (int i = 0; i < seeds; i++) {
      Trial trial = play.apply(new Script(smallest.script().seed() + Script.SHAPES * i, steps));
      if (trial.verdict().equals(smallest.verdict())) {
        smallest = trial;
        return;
      }
    }
  }

  private List<Step> steps() {
    return new ArrayList<>(smallest.script().steps());
  }
}

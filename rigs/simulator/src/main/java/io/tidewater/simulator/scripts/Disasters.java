package io.tidewater.simulator.scripts;

import io.tidewater.model.script.Script;
import io.tidewater.model.script.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Puts lost disks and merges into a drawn script, so that they meet every kind of job. */
final class Disasters {
  private Disasters() {}

  static Script addTo(Script script) {
    SplittableRandom random = new SplittableRandom(~script.seed());
    List<Step> steps = new ArrayList<>(script.steps());
    String loss = WorldDoor.copiesOf(script) == 1 ? "salvage" : "accept-loss";
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      int at = random.nextInt(steps.size() / 3, steps.size());
      if (random.nextBoolean()) {
        steps.add(at, Step.parse(loss));
        if (loss.equals("salvage") && random.nextBoolean()) {
          steps.add(at + 1, Step.parse("redrive"));
        }
      } else {
        steps.add(at, Step.parse("merge"));
        steps.add(random.nextInt(at / 2, at), Step.parse("backup"));
      }
    }
    return new Script(script.seed(), steps);
  }
}

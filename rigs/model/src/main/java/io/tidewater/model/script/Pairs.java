package io.tidewater.model.script;

import io.tidewater.model.history.Name;
import io.tidewater.model.rules.Model;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which features have met. Two meet when both act on one ID, and it has a job or a dead letter all
 * the while. A step that finds no job counts for nothing.
 */
public final class Pairs {
  /** They only name, or act only through another. */
  private static final Set<String> NO_FEATURES =
      Set.of("wait", "resize-limit", "id", "queue", "type", "to", "by", "for", "clear");

  private final List<String> features;
  private final BitSet met = new BitSet();

  public Pairs(Predicate<String> allowed) {
    features =
        Grammar.features().stream()
            .filter(allowed)
            .map(Pairs::lastWord)
            .filter(word -> !NO_FEATURES.contains(word))
            .distinct()
            .sorted()
            .toList();
  }

  public synchronized void add(Trial trial) {
    Map<Name, BitSet> stories = new HashMap<>();
    for (Model.Meeting meeting : trial.meetings()) {
      BitSet story = stories.computeIfAbsent(meeting.name(), _ -> new BitSet());
      if (meeting.first()) {
        story.clear();
      }
      Stream.concat(
              trial
                  .script()
                  .steps()
                  .get(meeting.exchange().number())
                  .features()
                  .map(Pairs::lastWord),
              meeting.policies().stream()
                  .map(field -> "set-" + field.name().toLowerCase(Locale.ROOT).replace('_', '-')))
          .mapToInt(features::indexOf)
          .filter(index -> index >= 0)
          .forEach(story::set);
      story.stream().forEach(one -> story.stream().forEach(other -> met.set(bitOf(one, other))));
    }
  }

  /** Whether the script has both features of a pair that has yet to meet. */
  public synchronized boolean mayGainFrom(Script script) {
    int[] own =
        script.steps().stream()
            .flatMap(Step::features)
            .mapToInt(feature -> features.indexOf(lastWord(feature)))
            .filter(index -> index >= 0)
            .distinct()
            .toArray();
    return IntStream.of(own)
        .anyMatch(one -> IntStream.of(own).anyMatch(other -> !met.get(bitOf(one, other))));
  }

  public int count() {
    return features.size() * (features.size() - 1) / 2;
  }

  public synchronized List<String> unmet() {
    List<String> unmet = new ArrayList<>();
    for (int one = 0; one < features.size(); one++) {
      for (int other = one + 1; other < features.size(); other++) {
        if (!met.get(bitOf(one, other))) {
          unmet.add(features.get(one) + " with " + features.get(other));
        }
      }
    }
    return unmet;
  }

  private int bitOf(int one, int other) {
    return one * features.size() + other;
  }

  /** An option is one feature, whichever verbs take it. */
  private static String lastWord(String feature) {
    return feature.substring(feature.indexOf(' ') + 1);
  }
}

package io.tidewater.model.script;

import java.util.List;
import java.util.stream.Collectors;

/** Steps, and the seed of whatever their door leaves to chance. As text, {@code #} is a comment. */
public record Script(long seed, List<Step> steps) {
  /** A door picks the shape of its cluster by the seed modulo this, which shrinking keeps. */
  public static final long SHAPES = 8;

  private static final String SEED = "seed ";

  public static Script parse(String text) {
    List<String> lines =
        text.lines()
            .map(line -> line.replaceFirst("#.*", "").strip())
            .filter(line -> !line.isEmpty())
            .toList();
    if (lines.isEmpty() || !lines.getFirst().matches(SEED + "-?\\d+")) {
      throw new IllegalArgumentException("a script starts with a line such as: seed 1");
    }
    return new Script(
        Long.parseLong(lines.getFirst().substring(SEED.length())),
        lines.stream().skip(1).map(Step::parse).toList());
  }

  @Override
  public String toString() {
    return steps.stream()
        .map(step -> step + "\n")
        .collect(Collectors.joining("", SEED + seed + "\n", ""));
  }
}

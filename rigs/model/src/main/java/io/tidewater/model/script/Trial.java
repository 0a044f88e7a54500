package io.tidewater.model.script;

import io.tidewater.model.history.Exchange;
import io.tidewater.model.history.Span;
import io.tidewater.model.rules.Mismatch;
import io.tidewater.model.rules.Model;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One playing of a script, and the model's verdict. An exchange has the number of its step. */
public record Trial(
    Script script,
    List<Exchange> history,
    List<Model.Meeting> meetings,
    boolean judgedToEnd,
    @Nullable Throwable failure) {

  /** The same for failures that look alike, and empty if it passed. */
  public String verdict() {
    return switch (failure) {
      case null -> "";
      case Mismatch wrong ->
          "wrong answer to " + script.steps().get(wrong.exchange().number()).verb();
      default -> failure.toString().lines().findFirst().orElseThrow().replaceAll("-?\\d+", "N");
    };
  }

  /** The script, with the times, the answers and the failure as comments. */
  @Override
  public String toString() {
    List<String> lines = new ArrayList<>(script.toString().lines().toList());
    for (Exchange each : history) {
      if (each.number() >= 0) {
        Span time = new Span(each.startNanos() / 1_000_000, each.endNanos() / 1_000_000);
        int line = each.number() + 1;
        lines.set(line, "%-36s # %s %s".formatted(lines.get(line), time, each.answer()));
      }
    }
    if (failure != null) {
      failure.toString().lines().forEach(line -> lines.add("# " + line));
      if (!(failure instanceof Mismatch)) {
        Stream.of(failure.getStackTrace()).limit(6).forEach(frame -> lines.add("#   at " + frame));
      }
    }
    return String.join("\n", lines).replaceAll("\\.{4,}|, token=[\\w-]+|\\[]", "");
  }
}

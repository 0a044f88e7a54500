package io.tidewater.simulator.regions;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.TypeName;
import io.tidewater.simulator.regions.Ledger.Kind;
import io.tidewater.simulator.regions.Ledger.Name;
import java.util.Map;

/** How a {@link Name} travels as a job. */
final class Jobs {
  static final String QUEUE = "q";
  static final int STEPS = 6;

  private Jobs() {}

  static TypeName typeOf(Kind kind) {
    return new TypeName(QUEUE, kind.name());
  }

  static String idOf(Name name) {
    return switch (name.kind()) {
      case ORDERED -> OrderedId.whole("key" + name.group(), "job" + name.number());
      case EDITED -> "edited" + name.group();
      default -> name.kind() + "-" + name.group() + "-" + name.number();
    };
  }

  static NewJob of(Name name, long delayMillis, int paddingBytes) {
    String payload = name.group() + " " + name.number() + " " + "x".repeat(paddingBytes);
    return new NewJob(
        idOf(name), QUEUE, name.kind().name(), delayMillis, 0, Map.of(), payload.getBytes(UTF_8));
  }

  static Name nameOf(Job job) {
    Schedule.Tick tick = Schedule.tickOf(job.id());
    String[] words = new String(job.payload(), UTF_8).split(" ", 3);
    return new Name(
        Kind.valueOf(job.type()),
        Integer.parseInt(words[0]),
        tick != null ? tick.atMillis() : Long.parseLong(words[1]));
  }
}

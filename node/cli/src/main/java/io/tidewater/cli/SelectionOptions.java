package io.tidewater.cli;

import io.tidewater.client.Selections;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.Selection;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which jobs a command is for. */
final class SelectionOptions extends TypeFilter {
  @Option(names = "--tenant", paramLabel = "NAME", description = "Only this tenant's jobs.")
  private @Nullable String tenant;

  @Option(names = "--batch", paramLabel = "HANDLE", description = "Only this batch's parts.")
  private @Nullable String batch;

  @Option(
      names = "--since",
      converter = Units.Moment.class,
      paramLabel = "TIME",
      description =
          "Only jobs that were enqueued, or if dead died, from then on: 2027-01-05T14:00Z, 2027-01-05, or 2h for two hours ago.")
  private Instant since = Instant.EPOCH;

  @Option(
      names = "--until",
      converter = Units.Moment.class,
      paramLabel = "TIME",
      description = "And before then.")
  private Instant until = Instant.ofEpochMilli(Long.MAX_VALUE);

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description = "Only the job with this key. May be repeated.")
  private List<String> keys = new ArrayList<>();

  @Option(names = "--salvaged", description = "Only the dead letters that a salvage has made.")
  private boolean salvaged;

  boolean spansEveryQueue() {
    return !namesQueue() && keys.isEmpty() && batch == null;
  }

  Selection toSelection() {
    if (since.isAfter(until)) {
      throw UserError.misuse(
          "--since must be before --until, but they are " + since + " and " + until);
    }
    String problem = tenant == null ? null : Limits.checkTenant(tenant);
    if (problem != null) {
      throw UserError.misuse("--" + problem);
    }
    var all =
        new Selection(
                queueOrAll(),
                typeOrAll(),
                since.toEpochMilli(),
                until.toEpochMilli(),
                keys.stream().map(JobKey::parse).toList())
            .ofTenant(tenant)
            .ofBatch(batch == null ? null : Selections.batch(batch).batch());
    return salvaged ? all.onlySalvaged() : all;
  }
}

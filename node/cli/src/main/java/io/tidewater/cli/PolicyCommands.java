package io.tidewater.cli;

import io.tidewater.client.Admin;
import io.tidewater.client.PolicyEdit;
import io.tidewater.client.Tidewater;
import io.tidewater.gateway.json.PolicyForms;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.PolicyInForce;
import io.tidewater.protocol.PolicyState;
import io.tidewater.protocol.Text;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.TypeName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "policy",
    header = "Show and change retries, leases and limits.",
    subcommands = {
      PolicyCommands.ListPolicies.class,
      PolicyCommands.Show.class,
      PolicyCommands.Change.class,
      PolicyCommands.Delete.class
    })
final class PolicyCommands {
  /** A command on one policy, which ends by showing what is then in force. */
  abstract static class OnePolicy extends QueueCommand {
    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "TYPE",
        description = "Left out or *: the default for each type of the queue.")
    String type = TypeName.ANY;

    abstract PolicyState apply(Admin admin);

    @Override
    boolean run(Tidewater client) {
      checkQueue(client.admin());
      PolicyState state = apply(client.admin());
      output.print(
          PolicyForms.of(new TypeName(queue, type), state.own(), state.inForce()),
          describe(state.inForce()));
      return true;
    }

    /** A type's own setting wins, so pausing or resuming its whole queue passes it by. */
    void noteTypesThatDiffer(Admin admin, boolean paused) {
      if (!type.equals(TypeName.ANY)) {
        return;
      }
      admin
          .policies()
          .forEach((name, policy) -> {
            if (name.queue().equals(queue)
                && !name.type().equals(TypeName.ANY)
                && Boolean.valueOf(!paused).equals(policy.paused())) {
              output.note(
                  "Type %s has its own setting, and %s."
                      .formatted(
                          Text.printable(name.type()), paused ? "is not paused" : "stays paused"));
            }
          });
    }

    private static String describe(PolicyInForce policy) {
      String waits =
          policy.retryMillis().stream().map(Units::showExactly).collect(Collectors.joining(","));
      Table table = new Table("retry", waits.isEmpty() ? "none" : waits);
      table.add("lease", Units.showExactly(policy.leaseMillis()));
      table.add("max-run", Units.showExactly(policy.maxRunMillis()));
      table.add(
          "expires-in",
          policy.expiresInMillis() > 0 ? Units.showExactly(policy.expiresInMillis()) : "never");
      table.add("remember", Units.showExactly(policy.rememberMillis()));
      table.add(
          "rate", policy.ratePerSecond() > 0 ? policy.ratePerSecond() + " a second" : "unlimited");
      table.add(
          "concurrency",
          policy.concurrency() > 0 ? Integer.toString(policy.concurrency()) : "unlimited");
      table.add("limit", Objects.requireNonNullElse(policy.limit(), "none"));
      table.add(
          "keep-dead",
          policy.keepDeadMillis() == null
              ? "for ever"
              : Units.showExactly(policy.keepDeadMillis()));
      table.add(
          "keep-finished",
          policy.keepFinishedMillis() == 0 ? "no" : Units.showExactly(policy.keepFinishedMillis()));
      table.add("key-concurrency", policy.keyConcurrency());
      table.add("weight", policy.weight());
      table.add("paused", policy.paused());
      table.add(
          "queue-quota",
          policy.queueQuotaBytes() > 0 ? Units.showBytes(policy.queueQuotaBytes()) : "unlimited");
      return table.toString();
    }
  }

  @Command(name = "list", header = "List what has been set.")
  static final class ListPolicies extends ClientCommand {
    @Override
    boolean run(Tidewater client) {
      Topology topology = client.admin().presentTopology();
      Table table = new Table("QUEUE", "TYPE", "SET");
      topology
          .map()
          .typePolicies()
          .forEach((name, policy) ->
              table.add(name.queue(), name.type(), PolicyForms.of(policy).toText()));
      output.print(PolicyForms.allOf(topology), table.toString());
      return true;
    }
  }

  @Command(name = "show", aliases = "get", header = "Show the policy in force.")
  static final class Show extends OnePolicy {
    @Override
    boolean suitsNewQueue() {
      return true;
    }

    @Override
    PolicyState apply(Admin admin) {
      return admin.policy(queue, type);
    }
  }

  @Command(name = "set", header = "Change some settings, and keep the others.")
  static final class Change extends OnePolicy {
    private static final Map<String, PolicyChange.Field> FIELDS =
        Map.ofEntries(
            Map.entry("retry", PolicyChange.Field.RETRY_MS),
            Map.entry("lease", PolicyChange.Field.LEASE_MS),
            Map.entry("max-run", PolicyChange.Field.MAX_RUN_MS),
            Map.entry("remember", PolicyChange.Field.REMEMBER_MS),
            Map.entry("expires-in", PolicyChange.Field.EXPIRES_IN_MS),
            Map.entry("keep-dead", PolicyChange.Field.KEEP_DEAD_MS),
            Map.entry("keep-finished", PolicyChange.Field.KEEP_FINISHED_MS),
            Map.entry("rate", PolicyChange.Field.RATE_PER_S),
            Map.entry("concurrency", PolicyChange.Field.CONCURRENCY),
            Map.entry("key-concurrency", PolicyChange.Field.KEY_CONCURRENCY),
            Map.entry("limit", PolicyChange.Field.LIMIT),
            Map.entry("weight", PolicyChange.Field.WEIGHT),
            Map.entry("paused", PolicyChange.Field.PAUSED),
            Map.entry("queue-quota", PolicyChange.Field.QUEUE_QUOTA_BYTES));

    @Option(
        names = "--retry",
        paramLabel = "WAITS",
        description = "The wait after each failed attempt, such as 1s,30s,5m, or none.")
    private @Nullable String retry;

    @Option(
        names = "--lease",
        paramLabel = "DURATION",
        description = "How long a job stays with a silent worker.")
    private @Nullable Duration lease;

    @Option(
        names = "--max-run",
        paramLabel = "DURATION",
        description = "How long a worker renews one attempt's lease.")
    private @Nullable Duration maxRun;

    @Option(
        names = "--remember",
        paramLabel = "DURATION",
        description = "How long a finished job's ID still counts as a duplicate.")
    private @Nullable Duration remember;

    @Option(
        names = "--expires-in",
        paramLabel = "DURATION",
        description = "A job that has not started so long after it fell due becomes a dead letter.")
    private @Nullable Duration expiresIn;

    @Option(
        names = "--rate",
        paramLabel = "N",
        description = "Jobs of each type started a second, across the cluster.")
    private @Nullable Double rate;

    @Option(
        names = "--concurrency",
        paramLabel = "N",
        description = "Jobs running at once, across the cluster.")
    private @Nullable Integer concurrency;

    @Option(
        names = "--limit",
        paramLabel = "NAME",
        description = "Share this limit with the queue's other types that name it.")
    private @Nullable String limit;

    @Option(
        names = "--weight",
        paramLabel = "N",
        description = "Its share of worker slots among backlogged types, whose default is 1.")
    private @Nullable Double weight;

    @Option(
        names = "--queue-quota",
        converter = Units.Bytes.class,
        paramLabel = "SIZE",
        description = "Disk for the whole queue's jobs. Leave out the type.")
    private @Nullable Long queueQuota;

    @Option(
        names = "--key-concurrency",
        paramLabel = "N",
        description = "How many jobs of one order key may run at once. Leave out the type.")
    private @Nullable Integer keyConcurrency;

    @Option(
        names = "--keep-dead",
        paramLabel = "DURATION",
        description = "Delete dead letters so long after they died, but for salvaged ones.")
    private @Nullable Duration keepDead;

    @Option(
        names = "--keep-finished",
        paramLabel = "DURATION",
        description = "Let look-ups show a job and its result for so long after it finished.")
    private @Nullable Duration keepFinished;

    @Option(
        names = "--clear",
        split = ",",
        paramLabel = "SETTING",
        description = "Let these inherit again, such as rate,concurrency.")
    private List<String> clear = new ArrayList<>();

    @Override
    boolean suitsNewQueue() {
      return true;
    }

    @Override
    PolicyState apply(Admin admin) {
      Policy set =
          new Policy(
              waits(),
              millis(lease),
              millis(maxRun),
              millis(remember),
              rate,
              concurrency,
              weight,
              null,
              queueQuota,
              null,
              limit,
              millis(expiresIn),
              keyConcurrency,
              millis(keepDead),
              millis(keepFinished));
      if (set.equals(Policy.EMPTY) && clear.isEmpty()) {
        throw UserError.misuse("say what to change, such as --retry 1s,1m or --rate 100");
      }
      return admin.changePolicy(
          queue, type, new PolicyChange(set, clear.stream().map(Change::fieldNamed).toList()));
    }

    private @Nullable List<Long> waits() {
      if (retry == null) {
        return null;
      }
      return retry.equals("none")
          ? List.of()
          : Stream.of(retry.split(",", -1)).map(wait -> Units.duration(wait).toMillis()).toList();
    }

    private static @Nullable Long millis(@Nullable Duration duration) {
      return duration == null ? null : duration.toMillis();
    }

    private static PolicyChange.Field fieldNamed(String name) {
      PolicyChange.Field field = FIELDS.get(name);
      if (field == null) {
        throw UserError.misuse("--clear takes " + new TreeSet<>(FIELDS.keySet()) + ", not " + name);
      }
      return field;
    }
  }

  @Command(name = "delete", header = "Let every setting inherit again.")
  static final class Delete extends OnePolicy {
    @Override
    PolicyState apply(Admin admin) {
      return admin.deletePolicy(queue, type);
    }
  }

  @Command(
      name = "pause",
      header = "Stop offering a queue's or a type's jobs. They are still saved.")
  static final class Pause extends OnePolicy {
    @Override
    PolicyState apply(Admin admin) {
      var state = admin.changePolicy(queue, type, new PolicyEdit().paused(true));
      noteTypesThatDiffer(admin, true);
      return state;
    }
  }

  @Command(name = "resume", header = "Offer a paused queue's or type's jobs again.")
  static final class Resume extends OnePolicy {
    /**
     * Clearing, where that is enough, lets a later pause of the whole queue cover this type too.
     */
    @Override
    PolicyState apply(Admin admin) {
      var state =
          admin.changePolicy(queue, type, new PolicyEdit().clear(PolicyChange.Field.PAUSED));
      noteTypesThatDiffer(admin, false);
      return state.inForce().paused()
          ? admin.changePolicy(queue, type, new PolicyEdit().paused(false))
          : state;
    }
  }
}

package io.tidewater.cli;

import io.tidewater.client.Admin;
import io.tidewater.client.PolicyEdit;
import io.tidewater.client.Tidewater;
import io.tidewater.gateway.json.TenantForms;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.TenantCount;
import io.tidewater.protocol.TenantQuery;
import io.tidewater.protocol.Text;
import io.tidewater.protocol.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "tenant",
    header = "Find the tenants with most jobs, and pause or limit one.",
    subcommands = {
      TenantCommands.Top.class,
      TenantCommands.ListLimited.class,
      TenantCommands.Show.class,
      TenantCommands.Change.class,
      TenantCommands.Pause.class,
      TenantCommands.Resume.class,
      TenantCommands.Delete.class
    })
final class TenantCommands {
  static String tableOf(List<TenantCount> tenants, ClusterMap map) {
    Table table = new Table("QUEUE", "TENANT", "WAITING", "FAILING", "LIMITS");
    for (TenantCount each : tenants) {
      String about = each.estimated() ? "~" : "";
      table.add(
          each.queue(),
          each.tenant(),
          about + each.waiting(),
          about + each.failing(),
          describe(TenantForms.policyOf(each, map)));
    }
    return table
        + (tenants.stream().anyMatch(TenantCount::estimated) ? "\n~ marks an estimate." : "");
  }

  private static String describe(Policy policy) {
    List<String> parts = new ArrayList<>();
    if (Boolean.TRUE.equals(policy.paused())) {
      parts.add("paused");
    }
    if (policy.ratePerSecond() != null) {
      parts.add(policy.ratePerSecond() + " a second");
    }
    if (policy.concurrency() != null) {
      parts.add(policy.concurrency() + " at once");
    }
    return parts.isEmpty() ? "none" : String.join(", ", parts);
  }

  @Command(name = "top", header = "Show the tenants with most jobs waiting.")
  static final class Top extends ClientCommand {
    @Mixin private final TypeFilter filter = new TypeFilter();

    @Option(
        names = "--failing",
        description = "Those with most jobs that have failed, and wait for another attempt.")
    private boolean failing;

    @Option(names = "--limit", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    private int limit = TenantQuery.COUNT_DEFAULT;

    @Override
    boolean run(Tidewater client) {
      var query = new TenantQuery(filter.queueOrAll(), filter.typeOrAll(), limit, failing);
      List<TenantCount> tenants = client.admin().topTenants(query);
      ClusterMap map = client.admin().topology().map();
      output.print(TenantForms.ofTop(tenants, map), tableOf(tenants, map));
      return true;
    }
  }

  @Command(name = "list", header = "List the tenants that are paused or have a limit.")
  static final class ListLimited extends ClientCommand {
    @Mixin private final QueueFilter filter = new QueueFilter();

    @Override
    boolean run(Tidewater client) {
      Map<TypeName, Policy> limited = client.admin().limitedTenants(filter.queueOrAll());
      Table table = new Table("QUEUE", "TENANT", "LIMITS");
      limited.forEach((name, policy) ->
          table.add(name.queue(), Objects.requireNonNull(name.tenant()), describe(policy)));
      output.print(TenantForms.ofLimited(limited), table.toString());
      return true;
    }
  }

  /** A command on one tenant, which ends by showing its limits. */
  abstract static class OneTenant extends QueueCommand {
    @Parameters(index = "1", paramLabel = "TENANT")
    String tenant = "";

    abstract Policy apply(Admin admin);

    @Override
    boolean run(Tidewater client) {
      checkQueue(client.admin());
      Policy policy = apply(client.admin());
      output.print(
          TenantForms.of(queue, tenant, policy),
          Text.printable("Limits of %s in %s: %s.".formatted(tenant, queue, describe(policy))));
      return true;
    }
  }

  @Command(name = "show", aliases = "get", header = "Show a tenant's pause and limits.")
  static final class Show extends OneTenant {
    @Override
    boolean suitsNewQueue() {
      return true;
    }

    @Override
    Policy apply(Admin admin) {
      return admin.tenant(queue, tenant);
    }
  }

  @Command(name = "set", header = "Limit a tenant's jobs of all the queue's types.")
  static final class Change extends OneTenant {
    @Option(
        names = "--rate",
        paramLabel = "N",
        description = "Jobs started a second, across the cluster.")
    private @Nullable Double rate;

    @Option(
        names = "--concurrency",
        paramLabel = "N",
        description = "Jobs running at once, across the cluster.")
    private @Nullable Integer concurrency;

    @Option(
        names = "--clear",
        split = ",",
        paramLabel = "SETTING",
        description = "Lift these: rate, concurrency or both.")
    private List<String> clear = new ArrayList<>();

    @Override
    boolean suitsNewQueue() {
      return true;
    }

    @Override
    Policy apply(Admin admin) {
      if (rate == null && concurrency == null && clear.isEmpty()) {
        throw UserError.misuse("say what to change, such as --rate 100 or --concurrency 5");
      }
      PolicyEdit edit = new PolicyEdit();
      clear.forEach(name -> edit.clear(fieldNamed(name)));
      Optional.ofNullable(rate).ifPresent(edit::rate);
      Optional.ofNullable(concurrency).ifPresent(edit::concurrency);
      return admin.changeTenant(queue, tenant, edit);
    }

    private static PolicyChange.Field fieldNamed(String name) {
      return switch (name) {
        case "rate" -> PolicyChange.Field.RATE_PER_S;
        case "concurrency" -> PolicyChange.Field.CONCURRENCY;
        default -> throw UserError.misuse("--clear takes rate or concurrency, not " + name);
      };
    }
  }

  @Command(name = "pause", header = "Stop offering a tenant's jobs. They are still saved.")
  static final class Pause extends OneTenant {
    @Override
    Policy apply(Admin admin) {
      return admin.changeTenant(queue, tenant, new PolicyEdit().paused(true));
    }
  }

  @Command(name = "resume", header = "Offer a paused tenant's jobs again, within its limits.")
  static final class Resume extends OneTenant {
    @Override
    Policy apply(Admin admin) {
      return admin.changeTenant(queue, tenant, new PolicyEdit().paused(false));
    }
  }

  @Command(name = "delete", header = "Lift a tenant's pause and limits. Its jobs stay.")
  static final class Delete extends OneTenant {
    @Override
    Policy apply(Admin admin) {
      admin.deleteTenant(queue, tenant);
      return Policy.EMPTY;
    }
  }
}

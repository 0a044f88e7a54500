package io.tidewater.cli;

import io.tidewater.client.Tidewater;
import io.tidewater.gateway.json.JobForms;
import io.tidewater.gateway.json.JsonObject;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.NodeList;
import io.tidewater.protocol.NodeView;
import io.tidewater.server.Founder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "node",
    header = "List, drain and remove nodes.",
    subcommands = {
      NodeCommands.ListNodes.class,
      NodeCommands.Drain.class,
      NodeCommands.Undrain.class,
      NodeCommands.Remove.class,
      NodeCommands.OkToStop.class,
      NodeCommands.AcceptRisk.class,
      NodeCommands.AcceptClocks.class,
      NodeCommands.HoldFormat.class,
      NodeCommands.RaiseFormat.class
    })
final class NodeCommands {
  @Command(name = "list", header = "List the members, as the control group sees them.")
  static final class ListNodes extends ClientCommand {
    @Override
    boolean run(Tidewater client) {
      NodeList nodes = client.admin().nodes();
      Table table =
          new Table(
              "NODE", "ADDRESS", "ZONE", "ROLES", "STATE", "DUTY", "REPLICAS", "LEADS", "DISK");
      for (NodeView node : nodes.nodes()) {
        ClusterMap.Member member = node.member();
        table.add(
            member.id(),
            member.address(),
            member.zone(),
            String.join(",", rolesOf(node)),
            stateOf(node),
            JobForms.wordFor(member.duty()),
            node.replicas(),
            node.leaderships(),
            Units.showBytes(node.diskBytes()) + " of " + Units.showBytes(node.diskQuotaBytes()));
      }
      output.print(
          JsonObject.listing("nodes", nodes.nodes(), ListNodes::formOf)
              .and(json ->
                  json.writeNumberProperty("control_leader", nodes.controlLeader())
                      .writeNumberProperty("format_version", nodes.formatVersion())),
          table.toString());
      return true;
    }

    private static JsonObject formOf(NodeView node) {
      JsonObject fields =
          json ->
              json.writeNumberProperty("id", node.member().id())
                  .writeStringProperty("address", node.member().address())
                  .writeStringProperty("http", node.member().http())
                  .writeStringProperty("zone", node.member().zone())
                  .writeStringProperty("state", stateOf(node))
                  .writeStringProperty("duty", JobForms.wordFor(node.member().duty()))
                  .writeNumberProperty("replicas", node.replicas())
                  .writeNumberProperty("leaderships", node.leaderships())
                  .writeNumberProperty("disk_bytes", node.diskBytes())
                  .writeNumberProperty("disk_quota_bytes", node.diskQuotaBytes())
                  .writeNumberProperty("format_version_max", node.formatVersionMax());
      return fields.and(Output.strings("roles", rolesOf(node)));
    }

    private static List<String> rolesOf(NodeView node) {
      return Stream.of(
              node.member().log() ? "log" : "",
              node.member().dispatch() ? "dispatch" : "",
              node.control() ? "control" : "")
          .filter(role -> !role.isEmpty())
          .toList();
    }

    private static String stateOf(NodeView node) {
      if (!node.responsive()) {
        return node.member().down() ? "down" : "silent";
      }
      return StatusCommand.healthOf(node.member()).orElse(node.ready() ? "ready" : "starting");
    }
  }

  /** Gives a node a duty, and can wait until the cluster has carried it out. */
  abstract static class DutyCommand extends ClientCommand {
    @Parameters(paramLabel = "NODE", description = "Its number in `node list`.")
    private int id;

    private final ClusterMap.Duty duty;

    DutyCommand(ClusterMap.Duty duty) {
      this.duty = duty;
    }

    /** Waits for as long as the node's view matches. A removed node has none. */
    boolean assign(Tidewater client, Predicate<NodeView> waitWhile, String result)
        throws InterruptedException {
      client.admin().setDuty(id, duty);
      int replicasShown = -1;
      DrainWatch watch = new DrainWatch(System.nanoTime() / 1_000_000);
      while (true) {
        var view =
            client.admin().nodes().nodes().stream()
                .filter(node -> node.member().id() == id)
                .filter(waitWhile)
                .findFirst();
        if (view.isEmpty()) {
          break;
        }
        String obstacle =
            duty == ClusterMap.Duty.DRAINING
                ? watch.obstacleTo(
                    id,
                    client.admin().topology().map(),
                    client.admin().stats(false).nodes(),
                    System.nanoTime() / 1_000_000)
                : null;
        if (obstacle != null) {
          throw new UserError(
              "node %d is %s, but %s; add a node, or run `node undrain %d`"
                  .formatted(id, JobForms.wordFor(duty), obstacle, id));
        }
        if (view.get().replicas() != replicasShown) {
          replicasShown = view.get().replicas();
          output.note("Node " + id + " has " + replicasShown + " replicas left to move.");
        }
        Thread.sleep(500);
      }
      output.print(
          json ->
              json.writeNumberProperty("id", id)
                  .writeStringProperty("duty", JobForms.wordFor(duty)),
          "Node " + id + " " + result + ".");
      return true;
    }
  }

  @Command(name = "drain", header = "Move a node's replicas and queues to other nodes.")
  static final class Drain extends DutyCommand {
    @Option(names = "--wait", description = "Return only once it holds nothing.")
    private boolean waits;

    Drain() {
      super(ClusterMap.Duty.DRAINING);
    }

    @Override
    boolean run(Tidewater client) throws InterruptedException {
      return assign(
          client,
          node -> waits && (node.replicas() > 0 || node.control()),
          waits ? "is drained" : "is draining");
    }
  }

  @Command(name = "undrain", header = "Call off a drain or a removal.")
  static final class Undrain extends DutyCommand {
    Undrain() {
      super(ClusterMap.Duty.ACTIVE);
    }

    @Override
    boolean run(Tidewater client) throws InterruptedException {
      return assign(client, _ -> false, "takes work again");
    }
  }

  @Command(name = "remove", header = "Drain a node, dead or alive, and take it out for good.")
  static final class Remove extends DutyCommand {
    @Option(names = "--wait", description = "Return only once it has left.")
    private boolean waits;

    Remove() {
      super(ClusterMap.Duty.REMOVING);
    }

    @Override
    boolean run(Tidewater client) throws InterruptedException {
      return assign(client, _ -> waits, waits ? "is removed" : "is being removed");
    }
  }

  @Command(name = "ok-to-stop", header = "Exit 0 if these nodes can safely stop together.")
  static final class OkToStop extends ClientCommand {
    @Parameters(arity = "1..*", split = ",", paramLabel = "NODE")
    private List<Integer> ids = new ArrayList<>();

    @Override
    boolean run(Tidewater client) {
      List<String> objections = client.admin().objectionsToStopping(ids);
      output.print(
          Output.strings("objections", objections)
              .and(json -> json.writeBooleanProperty("ok", objections.isEmpty())),
          objections.isEmpty() ? "ok" : String.join("\n", objections));
      return objections.isEmpty();
    }
  }

  @Command(
      name = "accept-risk",
      header = "Let a shard stop waiting for copies that are lost or damaged.",
      description = AcceptRisk.RISKS)
  static final class AcceptRisk extends ClientCommand {
    static final String RISKS =
        "Jobs that only a lost copy had are gone, and finished ones may run again. Jobs in damaged"
            + " copies come back as dead letters, and wait for `tidewater dead redrive --salvaged`."
            + " A shard with no whole copy also loses its kept results and the last starts of its"
            + " rates, and may skip ticks of schedules.";

    private static final long ELECTION_NANOS = 3_000_000_000L;

    @Parameters(
        arity = "1..*",
        split = ",",
        paramLabel = "SHARD",
        description = "As in `status`; 0 is the control group.")
    private List<Integer> shards = new ArrayList<>();

    @Option(names = "--yes", required = true, description = "Confirms that jobs may be lost.")
    boolean confirmed;

    @Override
    public Integer call() throws IOException, InterruptedException {
      return shards.contains(ClusterMap.CONTROL_GROUP) && replaceLostMap() ? 0 : super.call();
    }

    /** A client cannot connect without a map. Returns false unless each named node has lost it. */
    private boolean replaceLostMap() throws IOException, InterruptedException {
      try (Founder founder = cluster().access().founder()) {
        for (String address : cluster().servers()) {
          if (!founder.hasLostMap(address)) {
            return false;
          }
        }
        founder.acceptLostMap(cluster().servers().getFirst());
      }
      output.print(
          json -> json.writeNumberProperty("shard", ClusterMap.CONTROL_GROUP),
          "Founded a new cluster with no policies. The old jobs come back as dead letters, and wait"
              + " for `tidewater dead redrive --salvaged`.");
      return true;
    }

    @Override
    boolean run(Tidewater client) throws InterruptedException {
      shards.forEach(client.admin()::acceptRisk);
      ClusterStats stats = awaitLeaders(client);
      for (int shard : shards) {
        output.print(
            json -> json.writeNumberProperty("shard", shard),
            "Shard "
                + shard
                + (StatusCommand.hasLeader(shard, stats)
                    ? " no longer waits."
                    : " has no leader yet. Most of its nodes must run, if need be on empty disks; see `tidewater status`."));
      }
      output.note(RISKS);
      return true;
    }

    private ClusterStats awaitLeaders(Tidewater client) throws InterruptedException {
      long startNanos = System.nanoTime();
      while (true) {
        ClusterStats stats = client.admin().stats(false);
        if (shards.stream().allMatch(shard -> StatusCommand.hasLeader(shard, stats))
            || System.nanoTime() - startNanos >= ELECTION_NANOS) {
          return stats;
        }
        Thread.sleep(200);
      }
    }
  }

  @Command(
      name = "accept-clocks",
      header = "Set cluster time to the machines' clocks, after those were stepped.",
      description =
          "If they are behind, the waits that are under way end later by as much, and the command refuses while any job is due or running."
              + " If they are ahead, it needs --end-waits-early.")
  static final class AcceptClocks extends ClientCommand {
    @Option(
        names = "--end-waits-early",
        description =
            "Also move forward, which ends delays, retries, leases, expiries and retentions that much early.")
    private boolean endsWaitsEarly;

    @Override
    boolean run(Tidewater client) {
      long gapMillis = client.admin().stats(false).clockGapMillis();
      if (endsWaitsEarly) {
        client.admin().acceptClocksEndingWaitsEarly();
      } else {
        client.admin().acceptClocks();
      }
      output.print(
          json -> json.writeNumberProperty("moved_ms", gapMillis),
          gapMillis == 0
              ? "Cluster time agrees with the machines' clocks."
              : "Cluster time has moved %s by %s, to the machines' clocks. Earlier jobs now seem that much %s."
                  .formatted(
                      gapMillis > 0 ? "forward" : "back",
                      Units.showMillis(Math.abs(gapMillis)),
                      gapMillis > 0 ? "older" : "younger"));
      return true;
    }
  }

  @Command(
      name = "hold-format",
      header =
          "Keep the cluster's format from raising itself, so that an upgrade can be rolled back.")
  static final class HoldFormat extends ClientCommand {
    @Override
    boolean run(Tidewater client) {
      client.admin().holdFormat();
      int version = client.admin().nodes().formatVersion();
      output.print(
          json -> json.writeNumberProperty("format_version", version),
          "The cluster keeps format " + version + " until `tidewater node raise-format`.");
      return true;
    }
  }

  @Command(
      name = "raise-format",
      header = "End a hold on the format. Older programs can then no longer join.")
  static final class RaiseFormat extends ClientCommand {
    @Parameters(
        arity = "0..1",
        paramLabel = "VERSION",
        description = "Default: ${DEFAULT-VALUE}, the newest.")
    private int version = ClusterMap.FORMAT_MAX;

    @Override
    boolean run(Tidewater client) {
      client.admin().raiseFormat(version);
      int reached = client.admin().nodes().formatVersion();
      output.print(
          json -> json.writeNumberProperty("format_version", reached),
          "The cluster has format " + reached + ".");
      return true;
    }
  }
}

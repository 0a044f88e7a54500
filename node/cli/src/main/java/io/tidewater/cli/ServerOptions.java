package io.tidewater.cli;

import io.tidewater.server.MemoryPlan;
import io.tidewater.server.ServerConfig;
import io.tidewater.transport.Addresses;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The settings of one node, from flags or a file. */
final class ServerOptions {
  static final int DEFAULT_PORT = 7400;

  enum Role {
    LOG,
    DISPATCH
  }

  @Spec(Spec.Target.MIXEE)
  private CommandLine.Model.@Nullable CommandSpec spec;

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "The data directory (default: ${DEFAULT-VALUE}).")
  private Path data = Path.of("tidewater-data");

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "The native port, for clients and nodes (default: ${DEFAULT-VALUE}).")
  private String listen = "127.0.0.1:" + DEFAULT_PORT;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "Where others reach the native port (default: as --listen).")
  private @Nullable String advertise;

  @Option(
      names = "--http",
      paramLabel = "HOST:PORT",
      description = "HTTP, SQS and the dashboard (default: the port after --listen).")
  private @Nullable String http;

  @Option(
      names = "--join",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      paramLabel = "HOST:PORT",
      description = "Members of the cluster, or of the one to be founded. It may name this node.")
  private List<String> seeds = new ArrayList<>();

  @Option(
      names = "--id",
      paramLabel = "N",
      description = "This node's number (default: random, and then kept).")
  private int id;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "A shard's replicas are kept in different zones.")
  private String zone = "";

  @Option(
      names = "--roles",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      paramLabel = "ROLE",
      description = "log, dispatch, or both (the default).")
  private List<Role> roles = new ArrayList<>();

  @Option(
      names = "--memory",
      converter = Units.Room.class,
      paramLabel = "SIZE",
      description = "For the whole process (default: half the machine's, from 480MB to 4GB).")
  private long memoryBytes;

  @Option(
      names = "--dispatch-memory",
      converter = Units.Room.class,
      paramLabel = "SIZE",
      description = "The part of it for jobs on their way to workers (default: about a twelfth).")
  private long dispatchBytes;

  @Option(
      names = "--disk-quota",
      converter = Units.Room.class,
      paramLabel = "SIZE",
      description = "For the data directory (default: four fifths of its file system).")
  private long quotaBytes;

  @Option(
      names = "--max-connections",
      paramLabel = "N",
      description =
          "Clients on each of the two ports (default: 8 for each MB of --memory, within the limit on open files).")
  private int connectionsMax;

  @Option(
      names = "--tls",
      paramLabel = "DIR",
      description = "This node's folder from `tidewater certs`. Both ports then need TLS.")
  private @Nullable Path tls;

  @Option(
      names = "--tokens",
      paramLabel = "FILE",
      description = "The file from `tidewater token`. Every client then needs a token.")
  private @Nullable Path tokens;

  @Option(names = "--insecure", description = "Listen beyond loopback without TLS and tokens.")
  private boolean insecure;

  @Option(
      names = "--hold-format",
      description =
          "Keep the cluster's format from raising itself, so that an upgrade can be rolled back.")
  private boolean holdsFormat;

  @CommandLine.Mixin private final PrimaryOptions primary = new PrimaryOptions();

  /** The file supplies defaults, which picocli applies once it has seen every flag. */
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Lines of `name = value`, with the names of these flags. Flags win.")
  void readConfig(Path file) {
    var command = Objects.requireNonNull(spec);
    Map<String, String> settings;
    try {
      settings =
          ConfigFile.read(
              file, flag -> command.findOption(flag) != null && !flag.equals("--config"));
    } catch (UserError e) {
      throw new CommandLine.ParameterException(command.commandLine(), e.getMessage(), e);
    }
    if (settings.isEmpty()) {
      // A file that a tool has failed to fill would start a node on another directory and address.
      throw new CommandLine.ParameterException(
          command.commandLine(), file + " has no settings; fill it, or leave out --config");
    }
    command.defaultValueProvider(
        setting -> settings.get(((CommandLine.Model.OptionSpec) setting).longestName()));
  }

  /** Errors name a setting by its flag, so this is added to them if a file has been read. */
  static String noteOnFile(CommandLine.Model.CommandSpec command) {
    var option = command.findOption("--config");
    Path file = option == null ? null : option.getValue();
    return file == null ? "" : " (with the settings in " + file + ")";
  }

  ServerConfig toConfig() {
    int nextPort = Addresses.parse(listen).getPort() + 1;
    return new ServerConfig(
        data,
        id,
        listen,
        Objects.requireNonNullElse(advertise, listen),
        Objects.requireNonNullElse(
            http, listen.substring(0, listen.lastIndexOf(':') + 1) + nextPort),
        zone,
        roles.isEmpty() || roles.contains(Role.LOG),
        roles.isEmpty() || roles.contains(Role.DISPATCH),
        seeds,
        quotaBytes,
        MemoryPlan.of(memoryBytes, dispatchBytes, 1),
        connectionsMax,
        tls,
        tokens,
        insecure,
        holdsFormat,
        primary.access());
  }
}

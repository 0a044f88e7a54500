package io.tidewater.cli;

import io.tidewater.consensus.ReplacedException;
import io.tidewater.control.CannotServeException;
import io.tidewater.server.HeapGrowth;
import io.tidewater.server.Server;
import io.tidewater.server.ServerConfig;
import io.tidewater.server.node.Node;
import io.tidewater.server.storage.DataDirectory;
import java.io.IOException;
import java.net.UnknownHostException;
import java.security.Security;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "server",
    header = "Run one node.",
    description = {
      "A node on an empty directory joins the cluster that --join leads to, or waits for"
          + " `tidewater init`. On SIGTERM it hands its work to its peers and exits 0."
    })
final class ServerCommand implements Callable<Integer> {
  /** Names a process that the node should not outlive. */
  static final String PARENT_VARIABLE = "TIDEWATER_PARENT_PID";

  @Spec private @Nullable CommandSpec spec;

  @Mixin private ServerOptions options = new ServerOptions();

  @Option(
      names = "--log-level",
      paramLabel = "LEVEL",
      description = "error, warn, info (the default) or debug. Logs go to standard error.")
  private Level logLevel = Level.INFO;

  /** The launcher asks this first, since a JVM's memory is fixed at its start. */
  @Option(names = "--print-jvm-flags", hidden = true)
  private boolean printJvmFlags;

  @Override
  public Integer call() throws IOException {
    System.setProperty("org.slf4j.simpleLogger.log.io.tidewater", logLevel.name());
    // The JVM would keep a name's old address for 30 s. The transport has a cache of its own.
    Security.setProperty("networkaddress.cache.ttl", "0");
    Security.setProperty("networkaddress.cache.negative.ttl", "0");
    ServerConfig config;
    try {
      config = options.toConfig();
    } catch (IllegalArgumentException e) {
      System.err.println(
          "tidewater: " + e.getMessage() + ServerOptions.noteOnFile(Objects.requireNonNull(spec)));
      // A supervisor does not retry a mistake in the settings, but a name may yet resolve.
      return e.getCause() instanceof UnknownHostException ? ExitCode.SOFTWARE : ExitCode.USAGE;
    }
    if (printJvmFlags) {
      int cores = Runtime.getRuntime().availableProcessors();
      System.out.println(String.join(" ", config.memory().jvmFlags(cores)));
      return 0;
    }
    LogBuffer log = LogBuffer.install();
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> halt(explain(failure), log));
    // Building it takes as long as opening the data directory and its native library.
    Thread.ofPlatform().daemon().name("codec").start(Node::codec);
    DataDirectory.keepNewFilesPrivate();
    Server server;
    try {
      server = Server.startWarming(config);
    } catch (CannotServeException e) {
      return explain(e);
    }
    // Beside the start itself, these two made it twice as slow.
    HeapGrowth.start();
    WarmUp.start(server);
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> {
              server.close();
              awaitEnd(server, log);
            }));
    Optional.ofNullable(System.getenv(PARENT_VARIABLE))
        .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)))
        .ifPresent(parent -> {
          var _ = parent.onExit().thenRun(server::close);
        });
    awaitEnd(server, log);
    return 0;
  }

  /** Halting is what gives a stop by signal the exit code 0. */
  private static void awaitEnd(Server server, LogBuffer log) {
    try {
      server.ended().join();
      halt(ExitCode.OK, log);
    } catch (CompletionException e) {
      halt(explain(Objects.requireNonNullElse(e.getCause(), e)), log);
    }
  }

  private static void halt(int code, LogBuffer log) {
    log.drain();
    Runtime.getRuntime().halt(code);
  }

  /** Returns the exit code. A supervisor must leave a removed or replaced node stopped. */
  static int explain(Throwable failure) {
    if (failure instanceof CannotServeException || failure instanceof ReplacedException) {
      System.err.println("tidewater: " + failure.getMessage());
    } else {
      LoggerFactory.getLogger(Server.class).error("The node stops", failure);
    }
    return switch (failure) {
      case CannotServeException.Removed _ -> ExitCode.OK;
      case ReplacedException _ -> ExitCode.USAGE;
      default -> ExitCode.SOFTWARE;
    };
  }
}

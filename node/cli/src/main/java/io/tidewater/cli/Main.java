package io.tidewater.cli;

import io.tidewater.client.TidewaterException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point. Exit codes: 0 done, 1 failed, 2 the command line was wrong. */
@Command(
    name = "tidewater",
    description = "A job queue on a replicated disk log.",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    versionProvider = Main.Version.class,
    sortOptions = false,
    abbreviateSynopsis = true,
    usageHelpAutoWidth = true)
public final class Main {
  private static final String ARGUMENT_CHARSET = System.getProperty("native.encoding", "UTF-8");

  private Main() {}

  public static void main(String[] args) {
    if (Stream.of(args).anyMatch(arg -> arg.contains("\uFFFD")) && !isCommandLineText()) {
      System.err.println("tidewater: an argument is not " + ARGUMENT_CHARSET + " text");
      System.exit(CommandLine.ExitCode.USAGE);
    }
    if (args.length > 0 && args[0].equals("work")) {
      LogBuffer.installForLogger();
    }
    // A node has no use for the classes of the other commands.
    boolean isNode = args.length > 0 && args[0].equals("server");
    System.exit((isNode ? commandLine(List.of(ServerCommand.class)) : commandLine()).execute(args));
  }

  /** Java turns bytes that it cannot read into U+FFFD, which would make two IDs one. */
  private static boolean isCommandLineText() {
    try {
      Files.readString(Path.of("/proc/self/cmdline"), Charset.forName(ARGUMENT_CHARSET));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** What starts this program in a process of its own. */
  public static List<String> program() {
    return List.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-cp",
        LocalLayout.classPath(),
        Main.class.getName());
  }

  public static CommandLine commandLine() {
    List<Class<?>> commands = new ArrayList<>();
    Collections.addAll(
        commands,
        DevCommand.class,
        ServerCommand.class,
        InitCommand.class,
        StatusCommand.class,
        EnqueueCommand.class,
        WorkCommand.class,
        WorkersCommand.class,
        JobCommands.class,
        BatchCommands.class,
        OutboxCommands.class,
        DeadCommands.class,
        PolicyCommands.class,
        PolicyCommands.Pause.class,
        PolicyCommands.Resume.class,
        LimitCommands.class,
        TenantCommands.class,
        ScheduleCommands.class,
        BulkCommand.Purge.class,
        BulkCommand.RetryNow.class,
        NodeCommands.class,
        BackupCommands.Backup.class,
        BackupCommands.Restore.class,
        MirrorCommands.class,
        CertsCommand.class,
        TokenCommand.class);
    ServiceLoader.load(MoreCommands.class).forEach(more -> more.addTo(commands));
    commands.add(AutoComplete.GenerateCompletion.class);
    commands.add(CommandLine.HelpCommand.class);
    return commandLine(commands);
  }

  private static CommandLine commandLine(List<Class<?>> commands) {
    CommandLine root = new CommandLine(new Main());
    for (Class<?> command : commands) {
      root.addSubcommand(command);
    }
    return root.registerConverter(Duration.class, Units::duration)
        .setCaseInsensitiveEnumValuesAllowed(true)
        // A job's ID or a worker's argument may start with '@'.
        .setExpandAtFiles(false)
        .setParameterExceptionHandler(Main::misused)
        .setExecutionExceptionHandler(Main::failed);
  }

  private static int misused(CommandLine.ParameterException mistake, String[] args) {
    CommandLine command = mistake.getCommandLine();
    PrintWriter err = command.getErr();
    // A misplaced URL is quoted, and may hold a password.
    String message =
        String.valueOf(mistake.getMessage()).replaceAll("(postgres(?:ql)?://).*", "$1...");
    err.println("tidewater: " + message + ServerOptions.noteOnFile(command.getCommandSpec()));
    if (!command.getSubcommands().isEmpty()
        && !(mistake instanceof CommandLine.UnmatchedArgumentException)) {
      command.usage(err);
    } else {
      CommandLine.UnmatchedArgumentException.printSuggestions(mistake, err);
      err.println("Try '" + command.getCommandSpec().qualifiedName() + " --help'.");
    }
    return CommandLine.ExitCode.USAGE;
  }

  private static int failed(Exception failure, CommandLine command, CommandLine.ParseResult parsed)
      throws Exception {
    String message = explain(failure);
    if (message == null) {
      throw failure;
    }
    command.getErr().println("tidewater: " + message);
    return switch (failure) {
      case UserError error -> error.exitCode();
      case CommandLine.TypeConversionException _ -> CommandLine.ExitCode.USAGE;
      default -> CommandLine.ExitCode.SOFTWARE;
    };
  }

  /** Null for a bug, which deserves its stack trace. */
  private static @Nullable String explain(@Nullable Throwable failure) {
    return switch (failure) {
      case null -> null;
      case CompletionException _, ExecutionException _, UncheckedIOException _ ->
          explain(failure.getCause());
      case NoSuchFileException e -> e.getFile() + ": no such file";
      case AccessDeniedException e -> e.getFile() + ": permission denied";
      case FileAlreadyExistsException e -> e.getFile() + ": exists already";
      case UserError _,
          TidewaterException _,
          CommandLine.TypeConversionException _,
          IOException _,
          IllegalArgumentException _ ->
          failure.getMessage();
      default -> null;
    };
  }

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = Main.class.getPackage().getImplementationVersion();
      String build = System.getProperty("tidewater.build");
      return new String[] {
        "tidewater "
            + Objects.requireNonNullElse(version, "(unpackaged)")
            + (build == null ? "" : " (" + build + ")")
      };
    }
  }
}

package io.tidewater.cli;

import io.tidewater.gateway.json.JsonObject;
import io.tidewater.protocol.Limits;
import io.tidewater.server.security.TokenFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    header = "Edit the file of tokens.",
    description =
        "Give every node a copy with `server --tokens`. Nodes notice a changed copy within seconds.")
final class TokenCommand {
  @Option(
      names = "--file",
      paramLabel = "FILE",
      scope = CommandLine.ScopeType.INHERIT,
      description = "Default: tokens.json.")
  private Path file = Path.of("tokens.json");

  @Command(
      name = "add",
      header = "Add a token, and print its secret.",
      description = "Each right takes a queue's name, or * for every queue, and may be repeated.")
  void add(
      @Parameters(paramLabel = "NAME", description = "Also its access key ID for SQS.") String name,
      @Option(names = "--produce", paramLabel = "QUEUE", description = "May enqueue.")
          @Nullable List<String> produce,
      @Option(
              names = "--work",
              paramLabel = "QUEUE",
              description = "May lease jobs and report outcomes.")
          @Nullable List<String> work,
      @Option(
              names = "--admin",
              paramLabel = "QUEUE",
              description = "May see and change jobs and policies; with *, also the cluster.")
          @Nullable List<String> admin,
      @Option(
              names = "--read",
              paramLabel = "QUEUE",
              description = "May only read statistics, metrics and policies.")
          @Nullable List<String> read,
      @Option(
              names = "--inspect",
              paramLabel = "QUEUE",
              description = "May look up and list jobs, and change nothing.")
          @Nullable List<String> inspect,
      @Option(
              names = "--mirror",
              description = "For a standby: may copy the cluster, and close it for a promotion.")
          boolean mirrors,
      @Mixin Output output)
      throws IOException {
    if (produce == null
        && work == null
        && admin == null
        && read == null
        && inspect == null
        && !mirrors) {
      throw UserError.misuse(
          "give the token a right: --produce, --work, --admin, --inspect, --read or --mirror");
    }
    var entry =
        new TokenFile.Entry(
            name,
            TokenFile.newSecret(),
            queuesIn(produce),
            queuesIn(work),
            queuesIn(admin),
            queuesIn(read),
            queuesIn(inspect));
    TokenFile.Entry token = mirrors ? entry.forStandby() : entry;
    TokenFile.edit(
        file,
        target -> {
          TokenFile old =
              Files.exists(target)
                  ? TokenFile.read(target)
                  : new TokenFile(TokenFile.newSecret(), List.of());
          if (old.tokens().stream().anyMatch(other -> other.name().equals(name))) {
            throw new UserError(file + " has a token named " + name + " already");
          }
          return old.with(Stream.concat(old.tokens().stream(), Stream.of(token)).toList());
        });
    output.print(
        json ->
            json.writeStringProperty("name", name).writeStringProperty("secret", token.secret()),
        token.secret());
  }

  private static List<String> queuesIn(@Nullable List<String> queues) {
    List<String> names = queues == null ? List.of() : queues;
    for (String queue : names) {
      if (queue.contains(",")) {
        throw UserError.misuse("give a right once for each queue, not as a list with commas");
      }
      String problem = queue.equals("*") ? null : Limits.checkExactName("a queue", queue);
      if (problem != null) {
        throw UserError.misuse(problem);
      }
    }
    return names;
  }

  @Command(
      name = "rotate",
      header = "Give a token a new secret, and print it.",
      description =
          "The old secret stays valid for the overlap. Give clients the new one once every node has the file.")
  void rotate(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--overlap",
              paramLabel = "DURATION",
              defaultValue = "24h",
              description = "Default: 24h. With 0s, no earlier secret stays valid.")
          Duration overlap,
      @Mixin Output output)
      throws IOException {
    String secret = TokenFile.newSecret();
    Instant now = Instant.now();
    Instant until = now.plus(overlap).truncatedTo(ChronoUnit.MILLIS);
    change(
        name,
        token -> {
          if (overlap.isPositive() && token.previousAt(now) != null) {
            throw new UserError(
                "the last overlap of %s has not ended; end it with `tidewater token retire %s`"
                    .formatted(token, name));
          }
          return token.withSecrets(
              secret, overlap.isPositive() ? new TokenFile.Previous(token.secret(), until) : null);
        });
    output.print(
        json ->
            json.writeStringProperty("name", name)
                .writeStringProperty("secret", secret)
                .writeNumberProperty("previous_until_ms", until.toEpochMilli()),
        secret);
    output.note("The old secret is valid until " + until + ".");
  }

  @Command(name = "retire", header = "End a rotated token's overlap now.")
  void retire(@Parameters(paramLabel = "NAME") String name, @Mixin Output output)
      throws IOException {
    change(name, token -> token.withSecrets(token.secret(), null));
    output.print(
        json -> json.writeStringProperty("retired", name),
        "Token " + name + " has only its newest secret.");
  }

  private void change(String name, UnaryOperator<TokenFile.Entry> change) throws IOException {
    TokenFile.edit(
        file,
        target -> {
          TokenFile old = TokenFile.read(target);
          if (old.tokens().stream().noneMatch(token -> token.name().equals(name))) {
            throw new UserError(file + " has no token named " + name);
          }
          return old.with(
              old.tokens().stream()
                  .map(token -> token.name().equals(name) ? change.apply(token) : token)
                  .toList());
        });
  }

  @Command(
      name = "rotate-cluster",
      header = "Take the next of three steps that change cluster_secret.",
      description = "Every node must have the file before the next step.")
  void rotateCluster(@Mixin Output output) throws IOException {
    TokenFile.edit(file, target -> TokenFile.read(target).rotatedByAStep());
    TokenFile now = TokenFile.read(file);
    int step = now.nextClusterSecret() != null ? 1 : now.previousClusterSecret() != null ? 2 : 3;
    output.print(
        json -> json.writeNumberProperty("step", step),
        switch (step) {
          case 1 ->
              "Step 1 of 3: the new secret is accepted. Give every node the file, and run this again.";
          case 2 ->
              "Step 2 of 3: the new secret is used. Give every node the file, wait until the jobs that are running have ended, and run this again.";
          default -> "Step 3 of 3: the old secret is refused. Give every node the file.";
        });
  }

  @Command(name = "remove", header = "Remove a token. Its connections are closed.")
  void remove(@Parameters(paramLabel = "NAME") String name, @Mixin Output output)
      throws IOException {
    TokenFile.edit(
        file,
        target -> {
          TokenFile old = TokenFile.read(target);
          var kept = old.tokens().stream().filter(token -> !token.name().equals(name)).toList();
          if (kept.size() == old.tokens().size()) {
            throw new UserError(file + " has no token named " + name);
          }
          return old.with(kept);
        });
    output.print(json -> json.writeStringProperty("removed", name), "Removed token " + name + ".");
  }

  @Command(name = "list", header = "List the tokens and their rights, without secrets.")
  void list(@Mixin Output output) throws IOException {
    Table table =
        new Table(
            "NAME", "PRODUCE", "WORK", "ADMIN", "READ", "INSPECT", "MIRROR", "OLD SECRET UNTIL");
    var tokens = TokenFile.read(file).tokens();
    tokens.forEach(t ->
        table.add(
            t.name(),
            String.join(",", t.produce()),
            String.join(",", t.work()),
            String.join(",", t.admin()),
            String.join(",", t.read()),
            String.join(",", t.inspect()),
            String.join(",", t.mirror()),
            Optional.ofNullable(t.previousAt(Instant.now()))
                .map(old -> old.until().toString())
                .orElse("")));
    output.print(
        JsonObject.listing(
            "tokens",
            tokens,
            token ->
                Output.strings("produce", token.produce())
                    .and(Output.strings("work", token.work()))
                    .and(Output.strings("admin", token.admin()))
                    .and(Output.strings("read", token.read()))
                    .and(Output.strings("inspect", token.inspect()))
                    .and(Output.strings("mirror", token.mirror()))
                    .and(json -> json.writeStringProperty("name", token.name()))),
        table.toString());
  }
}

package io.tidewater.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.model.history.Answer;
import io.tidewater.model.history.Call;
import io.tidewater.model.history.Name;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Makes each call that an HTTP client has, through its {@code caller} program. That reads lines of
 * {@code [NUMBER, VERB, FORM]}, and writes {@code [NUMBER, RESULT]}.
 *
 * <p>{@code work} starts a worker that stops at its first job, whose handler runs until {@code
 * end}.
 */
final class DriverCalls implements RealDoor.Calls, AutoCloseable {
  private final RealDoor.Calls others;
  private final boolean hasRemovals;
  private final Process process;
  private final PrintStream requests;
  private final List<CompletableFuture<JsonNode>> results = new CopyOnWriteArrayList<>();

  DriverCalls(Client client, LossyLink link, RealDoor.Calls others) throws IOException {
    this.others = others;
    hasRemovals = Client.with(Client.Trait.REMOVALS).contains(client);
    process =
        new ProcessBuilder(
                Stream.concat(client.command("caller").stream(), Stream.of(link.address()))
                    .toList())
            .directory(ClientPackages.DIRECTORY.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    requests = new PrintStream(process.getOutputStream(), true, UTF_8);
    Thread.ofPlatform()
        .daemon()
        .start(() ->
            process
                .inputReader(UTF_8)
                .lines()
                .map(Api::json)
                .forEach(line -> results.get(line.get(0).asInt()).complete(line.get(1))));
  }

  @Override
  public Answer make(Call any) throws IOException, InterruptedException {
    return switch (any) {
      case Call.Enqueue call ->
          switch (ask("enqueue", HttpCalls.formOf(call)).asString()) {
            case "saved" -> new Answer.Saved();
            case "duplicate" -> new Answer.Duplicate(null);
            default -> new Answer.Invalid();
          };
      case Call.LookUp(Name name, long waitMillis) when hasRemovals ->
          HttpCalls.lookedUp(ask("look", formOf(name).put("wait_ms", waitMillis)));
      case Call.Cancel(Name name, String key) when hasRemovals ->
          count("cancel", formOf(name).put("key", key));
      case Call.Bulk(var sweep, var filter, boolean dryRun)
          when hasRemovals
              && !dryRun
              && filter.keys() == null
              && (sweep == Call.Sweep.PURGE || sweep == Call.Sweep.DELETE_DEAD) ->
          count(sweep == Call.Sweep.PURGE ? "purge" : "delete", HttpCalls.formOf(filter));
      case Call.Poll call when call.taker() == Call.Taker.WORKER ->
          new Answer.Offers(
              ask("work", HttpCalls.formOf(call)).valueStream().map(HttpCalls::offerOf).toList());
      case Call.Report call when call.offer().token().startsWith("worker ") -> {
        ask("end", HttpCalls.formOf(call));
        yield new Answer.Settled();
      }
      default -> others.make(any);
    };
  }

  private Answer count(String verb, ObjectNode form) throws IOException {
    return new Answer.Count(ask(verb, form).asLong());
  }

  private JsonNode ask(String verb, ObjectNode form) throws IOException {
    CompletableFuture<JsonNode> result = new CompletableFuture<>();
    synchronized (this) {
      results.add(result);
      requests.println(
          HttpCalls.JSON
              .createArrayNode()
              .add(results.size() - 1)
              .add(verb)
              .add(form.removeNulls()));
    }
    if (result.join().isString() && result.join().asString().equals("Unknown")) {
      throw new IOException("the client does not know");
    }
    return result.join();
  }

  private static ObjectNode formOf(Name name) {
    return HttpCalls.object()
        .put("id", name.id())
        .put("queue", name.queue())
        .put("order_key", name.orderKey());
  }

  @Override
  public void close() {
    process.destroyForcibly();
  }
}

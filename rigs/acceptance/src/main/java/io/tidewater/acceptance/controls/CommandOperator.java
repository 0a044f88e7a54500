package io.tidewater.acceptance.controls;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/** The controls by command, with each command going to the next node. */
final class CommandOperator implements Operator {
  private final String launcher;
  private final List<String> servers;
  private int turn;

  CommandOperator(String launcher, List<String> servers) {
    this.launcher = launcher;
    this.servers = servers;
  }

  @Override
  public long run(Order order) throws IOException, InterruptedException {
    Process command =
        start(
            order.bulk().path.replace('/', ' ')
                + selecting(order.queue(), order.type())
                + (order.dryRun() ? " --dry-run" : "")
                + (order.rate() > 0 ? " --rate " + order.rate() : "")
                + (order.untilMillis() > 0
                    ? " --until " + Instant.ofEpochMilli(order.untilMillis())
                    : ""));
    if (order.stopAfterMillis() > 0) {
      Thread.sleep(order.stopAfterMillis());
      command.toHandle().destroy();
    }
    return JsonMapper.shared().readTree(outputOf(command)).get(order.bulk().countField).asLong();
  }

  @Override
  public boolean lookUp(String id, boolean cancel) throws IOException {
    return outputOf(start((cancel ? "job cancel " : "job show ") + id)).contains(id);
  }

  @Override
  public long listDead(String queue, String type, int limit) throws IOException {
    return outputOf(start("dead list --limit " + limit + selecting(queue, type)))
        .lines()
        .distinct()
        .count();
  }

  @Override
  public void setPolicy(String queue, String type, String field, long value)
      throws IOException, InterruptedException {
    String name = queue + (type.equals("*") ? "" : " " + type);
    String line =
        switch (field) {
          case "paused" -> (value == 1 ? "pause " : "resume ") + name;
          case "rate_per_s" -> "policy set " + name + " --rate " + value;
          case "remember_ms" -> "policy set " + name + " --remember " + value + "ms";
          case "queue_quota_bytes" -> "policy set " + name + " --queue-quota " + value;
          default -> "policy set " + name + " --" + field + " " + value;
        };
    if (start(line).waitFor() != 0) {
      throw new IOException(line + " failed");
    }
  }

  private static String selecting(String queue, String type) {
    return " --queue " + queue + (type.isEmpty() ? "" : " --type " + type);
  }

  Process start(String line) throws IOException {
    List<String> words = new ArrayList<>(List.of(launcher));
    words.addAll(List.of(line.split(" ", -1)));
    words.addAll(List.of("--json", "--servers", servers.get(turn++ % servers.size())));
    return new ProcessBuilder(words).redirectError(ProcessBuilder.Redirect.DISCARD).start();
  }

  static String outputOf(Process command) throws IOException {
    return new String(command.getInputStream().readAllBytes(), UTF_8);
  }

  @Override
  public String toString() {
    return "command";
  }
}

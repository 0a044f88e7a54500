package io.tidewater.acceptance.controls;

import static io.tidewater.acceptance.controls.Stock.DEEP;
import static io.tidewater.acceptance.controls.Stock.FAILED;
import static io.tidewater.acceptance.controls.Stock.name;

import io.tidewater.acceptance.controls.Operator.Bulk;
import io.tidewater.acceptance.controls.Operator.Order;
import io.tidewater.acceptance.controls.Stock.Kind;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.TypeName;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * Takes {@code LAUNCHER SERVERS JOBS fill}, and then {@code LAUNCHER SERVERS JOBS ROUND RATE
 * [STEPS]}: the healthy load's rate, and a pattern for the steps to run. Each round from 0 up uses
 * up other types, and the steps named "emptying" use up all. Exits with 0 if every result was
 * right.
 */
public final class Controls {
  private static final int TYPES_PER_TURN = 5;

  private final Tidewater client;
  private final Stock stock;
  private final Sheet sheet;

  private Controls(Tidewater client, Stock stock, Sheet sheet) {
    this.client = client;
    this.stock = stock;
    this.sheet = sheet;
  }

  public static void main(String[] args) throws InterruptedException {
    if (args.length < 4 || (args.length < 5 && !args[3].equals("fill"))) {
      System.err.println("usage: Controls LAUNCHER SERVERS JOBS (fill | ROUND RATE [STEPS])");
      System.exit(2);
    }
    List<String> servers = List.of(args[1].split(",", -1));
    Stock stock = new Stock(Integer.parseInt(args[2]));
    Tidewater client = Tidewater.connect(args[1]);
    if (args[3].equals("fill")) {
      stock.fill(client);
      return;
    }
    long filledAtMillis = System.currentTimeMillis();
    HealthyLoad load = new HealthyLoad(args[1], Integer.parseInt(args[4]));
    Thread.sleep(15_000);
    Sheet sheet = new Sheet(load, Pattern.compile(args.length > 5 ? args[5] : ""));
    Controls controls = new Controls(client, stock, sheet);
    HttpOperator http = new HttpOperator(servers.stream().map(Controls::urlOf).toList());
    CommandOperator command = new CommandOperator(args[0], servers);
    int turn = 3 * Integer.parseInt(args[3]);
    controls.rest();
    for (Operator operator : List.of(new JavaOperator(client.admin()), http, command)) {
      int type = 2 + TYPES_PER_TURN * turn++;
      controls.byId(operator, type);
      controls.purges(operator, type + 1, Stock.TYPES - turn);
      controls.failures(operator, type, Stock.TYPES - turn);
      new PolicySteps(sheet, client, operator, type + 3).run();
    }
    controls.monitoring(http, command);
    controls.sqs(http);
    controls.rest();
    controls.emptying(http, filledAtMillis);
    sheet.exactly("nothing left of the healthy load", 0, load::stop);
    System.exit(sheet.finish() ? 0 : 1);
  }

  private static String urlOf(String server) {
    int port = server.lastIndexOf(':') + 1;
    return "http://" + server.substring(0, port) + (Integer.parseInt(server.substring(port)) + 1);
  }

  private void rest() {
    sheet.exactly(
        "nothing",
        0,
        () -> {
          Thread.sleep(20_000);
          return 0L;
        });
  }

  private void byId(Operator operator, int type) {
    int count = operator instanceof CommandOperator ? 3 : 300;
    List<String> ids =
        new SplittableRandom(type)
            .ints(0, stock.jobs)
            .filter(job -> Stock.kindOf(job) == Kind.WAITING && Stock.typeOf(job) == type)
            .distinct()
            .limit(count)
            .mapToObj(Stock::idOf)
            .toList();
    String step = operator + ": by ID, " + count;
    sheet.exactly(step + " look-ups", count, () -> found(operator, ids, false));
    sheet.exactly(step + " cancels", count, () -> found(operator, ids, true));
    sheet.exactly(step + " look-ups of those", 0, () -> found(operator, ids, false));
  }

  private static long found(Operator operator, List<String> ids, boolean cancel)
      throws IOException, InterruptedException {
    long found = 0;
    for (String id : ids) {
      found += operator.lookUp(id, cancel) ? 1 : 0;
    }
    return found;
  }

  private void purges(Operator operator, int common, int rare) {
    String step = operator + ": purge ";
    Order ofRare = Order.of(Bulk.PURGE, DEEP, name(rare));
    Order ofCommon = Order.of(Bulk.PURGE, DEEP, name(common));
    long rareJobs = stock.count(Kind.WAITING, rare);
    sheet.exactly(step + "a rare type, dry run", rareJobs, () -> operator.run(ofRare.counting()));
    sheet.exactly(step + "a rare type", rareJobs, () -> operator.run(ofRare));
    sheet.exactly(
        step + "the commonest type, dry run",
        stock.count(Kind.WAITING, 0),
        () -> operator.run(Order.of(Bulk.PURGE, DEEP, name(0)).counting()));
    long[] stopped = {0};
    sheet.between(
        step + "at 5,000/s, stopped at 3 s",
        8_000,
        16_000,
        () -> stopped[0] = operator.run(ofCommon.at(5_000, 3_000)));
    long now = System.currentTimeMillis();
    sheet.exactly(
        step + "the rest, by time",
        stock.count(Kind.WAITING, common) - stopped[0],
        () -> operator.run(ofCommon.until(now)));
    sheet.exactly(step + "left, by stats 2 s later", 0, () -> unfinishedSoon(DEEP, common));
  }

  private void failures(Operator operator, int type, int rare) {
    String step = operator + ": dead, ";
    long dead = stock.count(Kind.DEAD, type);
    sheet.exactly(step + "first page", 100, () -> operator.listDead(FAILED, "", 100));
    sheet.exactly(
        step + "list a rare type",
        stock.count(Kind.DEAD, rare),
        () -> operator.listDead(FAILED, name(rare), 1_000));
    sheet.exactly(
        step + "list a common type",
        dead,
        () -> operator.listDead(FAILED, name(type), Integer.MAX_VALUE));
    sheet.exactly(
        step + "delete all, dry run",
        client.admin().stats(false).dead(),
        () -> operator.run(Order.of(Bulk.DELETE_DEAD, FAILED, "").counting()));
    Order redrive = Order.of(Bulk.REDRIVE, FAILED, name(type));
    sheet.exactly(step + "redrive, dry run", dead, () -> operator.run(redrive.counting()));
    sheet.exactly(step + "redrive at 10,000/s", dead, () -> operator.run(redrive.at(10_000, 0)));
    sheet.exactly(
        step + "delete a common type",
        stock.count(Kind.DEAD, type + 1),
        () -> operator.run(Order.of(Bulk.DELETE_DEAD, FAILED, name(type + 1))));
    long inBackoff = stock.count(Kind.IN_BACKOFF, type);
    sheet.exactly(
        operator + ": retry now a rare type",
        stock.count(Kind.IN_BACKOFF, rare),
        () -> operator.run(Order.of(Bulk.RETRY_NOW, FAILED, name(rare))));
    sheet.exactly(
        operator + ": retry now a common type",
        inBackoff,
        () -> operator.run(Order.of(Bulk.RETRY_NOW, FAILED, name(type))));
    sheet.exactly(step + "run the redriven and retried", dead + inBackoff, () -> drain(type));
  }

  /** Ends after a second without a job. */
  private long drain(int type) throws InterruptedException {
    AtomicLong ran = new AtomicLong();
    try (var _ =
        client.worker(FAILED).slots(200).on(name(type), _ -> ran.incrementAndGet()).start()) {
      for (long before = -1; ran.get() > before; Thread.sleep(1_000)) {
        before = ran.get();
      }
    }
    return ran.get();
  }

  /** The largest operations, with no rate. */
  private void emptying(Operator operator, long filledAtMillis) {
    Order retry = Order.of(Bulk.RETRY_NOW, FAILED, "");
    long[] inBackoff = {0};
    sheet.between(
        "emptying: retry now, dry run",
        1,
        stock.jobs / 20,
        () -> inBackoff[0] = operator.run(retry.counting()));
    sheet.exactly("emptying: retry now", inBackoff[0], () -> operator.run(retry));
    sheet.exactly(
        "emptying: still delayed, by stats 30 s later",
        0,
        () -> {
          Thread.sleep(30_000);
          return client.admin().stats(true).logTypes().stream()
              .mapToLong(NodeStats.LogType::delayed)
              .sum();
        });
    sheet.exactly(
        "emptying: redrive",
        client.admin().stats(false).dead(),
        () -> operator.run(Order.of(Bulk.REDRIVE, FAILED, "")));
    sheet.exactly(
        "emptying: purge the backlog",
        unfinished(name -> name.queue().equals(DEEP) && name.type().startsWith("type-")),
        () -> operator.run(Order.of(Bulk.PURGE, DEEP, "").until(filledAtMillis)));
  }

  private long unfinishedSoon(String queue, int type) throws InterruptedException {
    Thread.sleep(2_000);
    return unfinished(new TypeName(queue, name(type))::equals);
  }

  private long unfinished(Predicate<TypeName> types) {
    return client.admin().stats(true).logTypes().stream()
        .filter(figures -> types.test(figures.name()))
        .mapToLong(NodeStats.LogType::unfinished)
        .sum();
  }

  private void monitoring(HttpOperator http, CommandOperator command) {
    long dead = client.admin().stats(false).dead();
    thirtyTimes("stats", dead, () -> http.json("GET", "/v1/stats", "").get("dead").asLong());
    thirtyTimes(
        "the dashboard's stats",
        stock.count(Kind.WAITING, 0),
        () ->
            http.json("GET", "/v1/stats?types=true&partial=true", "")
                .get("types")
                .valueStream()
                .filter(type -> type.get("type").asString().equals(name(0)))
                .filter(type -> type.get("queue").asString().equals(DEEP))
                .mapToLong(type -> type.get("unfinished").asLong())
                .sum());
    thirtyTimes(
        "metrics of three nodes",
        dead,
        () -> {
          double sum = 0;
          for (int node = 0; node < 3; node++) {
            sum +=
                http.send("GET", "/metrics", "")
                    .body()
                    .lines()
                    .filter(line -> line.startsWith("tidewater_jobs_dead{"))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
                    .sum();
          }
          return (long) sum;
        });
    sheet.exactly(
        "monitoring: the status command",
        1,
        () -> CommandOperator.outputOf(command.start("status")).contains(":" + dead) ? 1L : 0L);
  }

  /** With a quarter of a second between calls. */
  private void thirtyTimes(String step, long expected, Callable<Long> call) {
    sheet.exactly(
        "monitoring: " + step + ", 30 times + 7,500 ms",
        30,
        () -> {
          long right = 0;
          for (int i = 0; i < 30; i++) {
            right += call.call() == expected ? 1 : 0;
            Thread.sleep(250);
          }
          return right;
        });
  }

  private void sqs(HttpOperator http) {
    String queue = "sqs-" + System.nanoTime();
    sheet.exactly(
        "SQS: 300 sends",
        300,
        () -> {
          long sent = 0;
          for (int i = 0; i < 300; i++) {
            sent += http.sqs("SendMessage", queue, ",'MessageBody':'a'").has("MessageId") ? 1 : 0;
          }
          return sent;
        });
    sheet.exactly("SQS: 100 receives and deletes", 100, () -> receive(http, queue));
    sheet.exactly("SQS: GetQueueAttributes", 200, () -> visible(http, queue));
    sheet.between(
        "SQS: ListQueues",
        3,
        1_000,
        () -> (long) http.sqs("ListQueues", queue, "").get("QueueUrls").size());
    sheet.exactly(
        "SQS: PurgeQueue of a small queue; left",
        0,
        () -> {
          http.sqs("PurgeQueue", queue, "");
          return visible(http, queue);
        });
  }

  private static long receive(HttpOperator http, String queue)
      throws IOException, InterruptedException {
    long deleted = 0;
    for (int i = 0; i < 100; i++) {
      for (JsonNode message :
          http.sqs("ReceiveMessage", queue, ",'WaitTimeSeconds':2").path("Messages")) {
        http.sqs("DeleteMessage", queue, ",'ReceiptHandle':" + message.get("ReceiptHandle"));
        deleted++;
      }
    }
    return deleted;
  }

  private static long visible(HttpOperator http, String queue)
      throws IOException, InterruptedException {
    return http.sqs("GetQueueAttributes", queue, ",'AttributeNames':['All']")
        .at("/Attributes/ApproximateNumberOfMessages")
        .asLong();
  }
}

package peers;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/** Usage: Driver PEER STEP..., where a step is warm, max, search, STOP, KILL or a rate in jobs/s. See README.md. */
public final class Driver {
  static final Path DATA = Path.of(System.getProperty("data"));
  static final long SECOND = 1_000_000_000L;
  static final int SECS = Integer.getInteger("secs", 30);
  static final int WINDOW = Integer.getInteger("window", 16_000);
  static final int DRAIN_SECS = Integer.getInteger("drain", 20);
  static final int BEHIND_MAX = 400_000; // More would fill the driver's heap.
  static final int RATE_MAX = 1_000_000;
  static final long DISK_BUDGET = Integer.getInteger("diskGb", 33) * 1_000_000_000L;
  static final int[] TYPE_CYCLE = drawTypes(1 << 20);
  static final byte[] NOISE = new byte[64 << 20];
  static final AtomicInteger errors = new AtomicInteger();
  static Peer peer;
  static volatile Step current;

  public static void main(String[] args) throws Exception {
    Peer.spawn(Driver::guard);
    new Random(1).nextBytes(NOISE);
    peer = switch (args[0]) {
      case "kafka-share" -> new KafkaPeer(true);
      case "kafka-group" -> new KafkaPeer(false);
      case "tidewater" -> new TidewaterPeer();
      case "rabbit" -> new RabbitPeer();
      case "valkey" -> new ValkeyPeer();
      case "nats" -> new NatsPeer();
      default -> throw new IllegalArgumentException(args[0]);
    };
    prime();
    double max = 0;
    for (String step : Arrays.asList(args).subList(1, args.length)) {
      switch (step) {
        case "warm" -> run("warm", 0, 5);
        case "max" -> max = run("max", 0, SECS).completedPerSec;
        case "search" -> search(max);
        case "STOP" -> fault("STOP", 0);
        case "KILL" -> fault("KILL", 1);
        default -> run("open", rateOf(step, max), SECS);
      }
    }
    Runtime.getRuntime().halt(0);
  }

  static int rateOf(String step, double max) {
    return step.endsWith("%") ? (int) (max * Integer.parseInt(step.replace("%", "")) / 100) : Integer.parseInt(step);
  }

  /** Quits once the time limit or the disk budget is spent. */
  static void guard() throws Exception {
    long end = System.nanoTime() + Integer.getInteger("limit", 1200) * SECOND;
    while (System.nanoTime() < end && diskUsed() < DISK_BUDGET) Thread.sleep(2000);
    System.out.println("gave up: " + (System.nanoTime() < end ? "disk budget" : "time limit"));
    Runtime.getRuntime().halt(1);
  }

  /** Starts the peer and passes one job through every queue. */
  static void prime() throws Exception {
    long t0 = System.nanoTime();
    peer.start();
    Step s = current = new Step(Peer.TYPES, 0);
    Peer.eachLane(lane -> {
      for (int t = lane; t < Peer.TYPES; t += Peer.LANES) s.send(t, t);
    });
    while (s.done.get() < Peer.TYPES) Thread.sleep(50);
    System.out.printf("ready types=%d lanes=%d after %ds%n", Peer.TYPES, Peer.LANES, (System.nanoTime() - t0) / SECOND);
  }

  /** Bisects for the highest rate that meets both latency limits. */
  static void search(double max) throws Exception {
    double pass = 0, fail = max;
    for (int i = 0; i < Integer.getInteger("tries", 3); i++) {
      int rate = (int) Math.max(100, Math.round((pass == 0 && i > 0 ? fail / 3 : (pass + fail) / 2) / 100) * 100);
      if (run("open", rate, SECS).met) pass = rate;
      else fail = rate;
    }
  }

  /** Signals one server 2 s into a light open-loop step; the pause is that step's highest latency. */
  static void fault(String signal, int server) throws Exception {
    String pid = Usage.pids()[server];
    exec("sync");
    Peer.spawn(() -> {
      Thread.sleep(2000);
      exec("kill", "-" + signal, pid);
    });
    run(signal, 3000, 15);
    exec("kill", "-CONT", pid);
    Thread.sleep(5000);
  }

  record Result(double completedPerSec, boolean met) {}

  /** One timed step. Rate 0 keeps WINDOW jobs unfinished; any other rate is open loop. */
  static Result run(String name, int rate, int secs) throws Exception {
    int n = Math.multiplyExact(rate == 0 ? RATE_MAX : rate, secs);
    exec("sync");
    Usage before = Usage.read();
    Step s = current = new Step(n, rate);
    long end = s.t0 + secs * SECOND;
    Peer.eachLane(lane -> {
      for (int id = 0; id < n; id++) {
        int type = TYPE_CYCLE[id % TYPE_CYCLE.length];
        if (type % Peer.LANES != lane) continue;
        long now;
        while ((now = System.nanoTime()) < end && (rate == 0 ? id >= s.finished() + WINDOW : now < s.due(id))) {
          LockSupport.parkNanos(rate == 0 ? 200_000 : s.due(id) - now);
        }
        if (now >= end + (rate == 0 ? 0 : SECOND) || id > s.finished() + BEHIND_MAX) return;
        s.send(id, type);
      }
    });
    double perSec = s.finished() * 1e9 / (System.nanoTime() - s.t0);
    while (s.finished() < s.sent.get() && System.nanoTime() < end + DRAIN_SECS * SECOND) Thread.sleep(10);
    Usage after = Usage.read();
    exec("sync");
    long written = Usage.read().diskBytes() - before.diskBytes();
    double[] ack = s.acks.percentiles(), e2e = s.deliveries.percentiles();
    boolean met = rate > 0 && ack[1] <= 25 && e2e[1] <= 100 && s.finished() == n;
    System.out.printf("%s rate=%d done/s=%.0f", name, rate, perSec);
    if (rate > 0) System.out.printf(" ack_ms=%.1f/%.1f/%.0f e2e_ms=%.1f/%.1f/%.0f %s",
        ack[0], ack[1], ack[2], e2e[0], e2e[1], e2e[2], met ? "MET" : "missed");
    System.out.printf(" cpu_us=%.0f rss_gb=%.1f disk_x=%.2f sent=%d unacked=%d undelivered=%d dup=%d err=%d%n",
        (after.cpuMicros() - before.cpuMicros()) / (double) s.done.get(), after.rssBytes() / 1e9,
        written / (double) s.bytes.get(), s.sent.get(), s.sent.get() - s.saved.get(),
        s.sent.get() - s.done.get(), s.duplicates.get(), errors.getAndSet(0));
    return new Result(perSec, met);
  }

  /** Zipf 1.0 over many types, uniform over few. */
  static int[] drawTypes(int n) {
    double[] cdf = new double[Peer.TYPES];
    double sum = 0;
    for (int t = 0; t < cdf.length; t++) cdf[t] = sum += Peer.MANY ? 1.0 / (t + 1) : 1;
    return new Random(2).doubles(n, 0, sum).mapToInt(x -> {
      int at = Arrays.binarySearch(cdf, x);
      return at < 0 ? -at - 1 : at;
    }).toArray();
  }

  static void delivered(byte[] payload) {
    Step s = current;
    ByteBuffer header = ByteBuffer.wrap(payload);
    if (header.getInt() != s.number) return;
    (s.deliveries.checkOff(header.getInt()) ? s.done : s.duplicates).incrementAndGet();
  }

  static void error(Throwable e) {
    if (errors.incrementAndGet() <= 2) System.out.println("error: " + e + " / " + e.getCause());
  }

  static long diskUsed() throws Exception {
    return Long.parseLong(exec("du", "-sB1", DATA.toString()).split("\\s")[0]);
  }

  static String exec(String... command) throws Exception {
    Process p = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    String out = new String(p.getInputStream().readAllBytes());
    p.waitFor();
    return out;
  }
}

package io.tidewater.acceptance.load;

import module java.base;

/// Times HTTP or SQS against a `tidewater dev` cluster, and checks every job off by its number.
///
///     java HttpLoad.java DIR/cluster.json http|sqs BATCH PAYLOAD_BYTES RATE SECONDS [CONNECTIONS]
///
/// Latency counts from when a request was due. With a RATE of 0, producers send as fast as workers
/// finish. The first six seconds warm up, and are checked but not timed.
final class HttpLoad {
  private static final long WARM_UP_NANOS = 6_000_000_000L;
  private static final int DIGITS = 10;
  private static final int TYPES = 4_000;

  private final boolean sqs;
  private final int batch;
  private final double rate;
  private final int connections;
  private final String filler;
  private final String queue = "load" + System.currentTimeMillis();
  private final long startNanos = System.nanoTime();
  private final long endNanos;
  private final AtomicInteger numbered = new AtomicInteger();
  private final BitSet seen = new BitSet();
  private final LongAdder finished = new LongAdder();
  private final Semaphore unfinished;
  private final Queue<Long> latencies = new ConcurrentLinkedQueue<>();

  private HttpLoad(String[] args) {
    sqs = args[1].equals("sqs");
    batch = Integer.parseInt(args[2]);
    byte[] random = new byte[Integer.parseInt(args[3])];
    new Random(1).nextBytes(random);
    filler = Base64.getEncoder().encodeToString(random).substring(0, random.length - DIGITS);
    rate = Double.parseDouble(args[4]);
    endNanos = startNanos + WARM_UP_NANOS + Long.parseLong(args[5]) * 1_000_000_000;
    connections = args.length > 6 ? Integer.parseInt(args[6]) : 192;
    unfinished = new Semaphore(rate > 0 ? Integer.MAX_VALUE / 2 : 3 * connections * batch);
  }

  static void main(String[] args) throws Exception {
    String cluster = Files.readString(Path.of(args[0]));
    List<URI> nodes = all(cluster, "\"http\" ?: ?\"([^\"]+)").map(URI::create).toList();
    List<Long> pids = all(cluster, "\"pid\" ?: ?(\\d+)").map(Long::valueOf).toList();
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
      failure.printStackTrace();
      System.exit(1);
    });
    System.exit(new HttpLoad(args).run(nodes, pids) ? 0 : 1);
  }

  private boolean run(List<URI> nodes, List<Long> pids) throws Exception {
    List<Thread> producers = new ArrayList<>();
    for (int i = 0; i < connections; i++) {
      int index = i;
      producers.add(
          Thread.startVirtualThread(
              () -> produce(new Http(nodes.get(index % nodes.size())), index)));
      Thread.startVirtualThread(() -> work(new Http(nodes.get(index % nodes.size()))));
      Thread.startVirtualThread(() -> work(new Http(nodes.get((index + 1) % nodes.size()))));
    }
    TimeUnit.NANOSECONDS.sleep(startNanos + WARM_UP_NANOS - System.nanoTime());
    long jobs = -finished.sum();
    long cpuNanos = -cpuNanos(pids);
    TimeUnit.NANOSECONDS.sleep(endNanos - System.nanoTime());
    jobs += finished.sum();
    cpuNanos += cpuNanos(pids);
    for (Thread producer : producers) {
      producer.join();
    }
    for (int i = 0; i < 600 && finished.sum() < numbered.get(); i++) {
      Thread.sleep(100);
    }
    long[] sorted = latencies.stream().mapToLong(Long::longValue).sorted().toArray();
    synchronized (seen) {
      int lost = numbered.get() - seen.cardinality();
      long repeated = Math.max(0, finished.sum() - seen.cardinality());
      System.out.printf(
          "%s batch %d, %d B: %.0f jobs/s, enqueue p50 %.1f ms p99 %.1f ms, %.0f us server CPU a job, %d lost, %d repeated%n",
          sqs ? "sqs" : "http",
          batch,
          filler.length() + DIGITS,
          jobs * 1e9 / (endNanos - startNanos - WARM_UP_NANOS),
          sorted[sorted.length / 2] / 1e6,
          sorted[(int) (sorted.length * 0.99)] / 1e6,
          cpuNanos / 1e3 / jobs,
          lost,
          repeated);
      return lost == 0 && repeated == 0;
    }
  }

  private void produce(Http http, int index) {
    long gapNanos = rate > 0 ? (long) (1e9 * batch * connections / rate) : 0;
    for (long due = startNanos + gapNanos * index / connections;
        System.nanoTime() < endNanos;
        due += gapNanos) {
      unfinished.acquireUninterruptibly(batch);
      // Falling behind while the JIT warms up is not made up for later.
      boolean warm = System.nanoTime() - startNanos > WARM_UP_NANOS;
      due = warm && rate > 0 ? due : Math.max(due, System.nanoTime());
      LockSupport.parkNanos(due - System.nanoTime());
      StringBuilder body = new StringBuilder(batch * (filler.length() + 128) + 64);
      body.append(sqs ? "{\"QueueUrl\":\"" + queue + "\",\"Entries\":[" : "{\"jobs\":[");
      for (int i = 0; i < batch; i++) {
        int type = (int) Math.pow(TYPES, ThreadLocalRandom.current().nextDouble());
        String number = Long.toString(1_000_000_000L + numbered.getAndIncrement());
        body.append(i == 0 ? "" : ",")
            .append(
                sqs
                    ? "{\"Id\":\"" + i + "\",\"MessageGroupId\":\"t"
                    : "{\"queue\":\"" + queue + "\",\"type\":\"t")
            .append(type)
            .append(sqs ? "\",\"MessageBody\":\"" : "\",\"payload\":\"")
            .append(number)
            .append(filler)
            .append("\"}");
      }
      String reply = http.post("/v1/jobs", "SendMessageBatch", body.append("]}"));
      expect(reply, sqs ? "\"MessageId\"" : "\"saved\"", batch);
      if (warm) {
        latencies.add(System.nanoTime() - due);
      }
    }
  }

  private void work(Http http) {
    String poll =
        sqs
            ? "{\"QueueUrl\":\""
                + queue
                + "\",\"WaitTimeSeconds\":20,\"MaxNumberOfMessages\":"
                + batch
                + "}"
            : "{\"queue\":\"" + queue + "\",\"max\":" + batch + "}";
    String payloadField = sqs ? "\"Body\":\"" : "\"payload\":\"";
    String leaseField = sqs ? "\"ReceiptHandle\":\"" : "\"lease\":\"";
    while (true) {
      String jobs = http.post("/v1/leases", "ReceiveMessage", poll);
      StringBuilder body =
          new StringBuilder(
              sqs ? "{\"QueueUrl\":\"" + queue + "\",\"Entries\":[" : "{\"outcomes\":[");
      int count = 0;
      for (int from = 0, at; (at = jobs.indexOf(payloadField, from)) >= 0; count++) {
        at += payloadField.length();
        if (!jobs.startsWith(filler, at + DIGITS)) {
          throw new IllegalStateException("a payload changed");
        }
        synchronized (seen) {
          seen.set(Integer.parseInt(jobs, at + 1, at + DIGITS, 10));
        }
        int end = at + DIGITS + filler.length();
        int lease = jobs.indexOf(leaseField, sqs ? from : end) + leaseField.length();
        body.append(count == 0 ? "{" : ",{")
            .append(sqs ? "\"Id\":\"" + count + "\"," : "\"action\":\"complete\",")
            .append(leaseField)
            .append(jobs, lease, jobs.indexOf('"', lease))
            .append("\"}");
        from = end;
      }
      if (count > 0) {
        String reply = http.post("/v1/outcomes", "DeleteMessageBatch", body.append("]}"));
        expect(reply, sqs ? "\"Failed\":[]" : "\"ok\"", sqs ? 1 : count);
        finished.add(count);
        unfinished.release(count);
      }
    }
  }

  private static void expect(String reply, String word, int times) {
    for (int i = 0, at = -1; i < times; i++) {
      if ((at = reply.indexOf(word, at + 1)) < 0) {
        throw new IllegalStateException("unexpected reply " + reply);
      }
    }
  }

  private static Stream<String> all(String text, String pattern) {
    return Pattern.compile(pattern).matcher(text).results().map(match -> match.group(1));
  }

  private static long cpuNanos(List<Long> pids) {
    return pids.stream()
        .mapToLong(pid ->
            ProcessHandle.of(pid).orElseThrow().info().totalCpuDuration().orElseThrow().toNanos())
        .sum();
  }

  /// One keep-alive connection. The JDK's client would cost more than the server that it times.
  private final class Http {
    private final Socket socket;
    private final InputStream in;

    Http(URI node) {
      try {
        socket = new Socket(node.getHost(), node.getPort());
        socket.setTcpNoDelay(true);
        in = new BufferedInputStream(socket.getInputStream());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    String post(String path, String action, CharSequence body) {
      String head =
          sqs
              ? "POST / HTTP/1.1\r\nX-Amz-Target: AmazonSQS." + action
              : "POST " + path + " HTTP/1.1";
      String request =
          head + "\r\nHost: localhost\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
      try {
        socket.getOutputStream().write(request.getBytes(StandardCharsets.ISO_8859_1));
        String status = line();
        int length = 0;
        for (String header = line(); !header.isEmpty(); header = line()) {
          length =
              header.startsWith("content-length: ")
                  ? Integer.parseInt(header.substring(16))
                  : length;
        }
        byte[] reply = new byte[length];
        in.readNBytes(reply, 0, length);
        String text = new String(reply, StandardCharsets.ISO_8859_1);
        if (!status.startsWith("HTTP/1.1 200")) {
          throw new IOException(status + " " + text);
        }
        return text;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    private String line() throws IOException {
      StringBuilder line = new StringBuilder();
      for (int c = in.read(); c != '\n'; c = in.read()) {
        if (c < 0) {
          throw new EOFException();
        }
        line.append((char) c);
      }
      return line.toString().strip();
    }
  }
}

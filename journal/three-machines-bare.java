import java.io.*;
import java.net.*;
import java.nio.ByteBuffer;
import java.nio.channels.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

/**
 * The least that a replicated queue must do, with no queue in it: a job goes to a server, on to the
 * next in a batch every 4 ms, to that one's disk, and to a worker. It times the enqueue.
 *
 * <p>java three-machines-bare.java server INDEX HOSTS BYTES STREAMS END, or client RATE HOSTS BYTES START END. The
 * times are Unix seconds, and the last two thirds are measured.
 */
class Bare {
  static final int PORT = 7500, REPLY = 32;
  static String[] hosts;
  static int bytes;

  static final class Link {
    final SocketChannel socket;
    final boolean worker;
    final ArrayDeque<Long> planned = new ArrayDeque<>();
    long read;

    Link(SocketChannel socket, boolean worker, Selector selector) throws IOException {
      this.socket = socket;
      this.worker = worker;
      socket.configureBlocking(false).register(selector, SelectionKey.OP_READ, this);
    }

    int wholeMessages(ByteBuffer scratch, int size) throws IOException {
      read += Math.max(0, socket.read(scratch.clear()));
      int whole = (int) (read / size);
      read %= size;
      return whole;
    }
  }

  interface Task {
    void run() throws Exception;
  }

  public static void main(String[] args) throws Exception {
    hosts = args[2].split(",");
    bytes = Integer.parseInt(args[3]);
    long end = Long.parseLong(args[5]) * 1_000;
    if (args[0].equals("client")) {
      client(Double.parseDouble(args[1]), Long.parseLong(args[4]) * 1_000, end);
    } else {
      server(Integer.parseInt(args[1]), Integer.parseInt(args[4]));
      Thread.sleep(end + 2_000 - System.currentTimeMillis());
    }
    System.exit(0);
  }

  static void server(int self, int streams) throws Exception {
    var port = ServerSocketChannel.open().bind(new InetSocketAddress(PORT), 4_096);
    Selector producers = Selector.open(), workerReplies = Selector.open();
    List<Link> workers = new CopyOnWriteArrayList<>();
    var unanswered = new LinkedBlockingQueue<List<Link>>();
    var committed = new ConcurrentLinkedQueue<List<Link>>();
    var toDeliver = new Semaphore(0);
    var arrived = new ConcurrentHashMap<Integer, Integer>();
    var arrivals = new Semaphore(0);
    spawn(() -> {
      while (true) {
        SocketChannel socket = port.accept().setOption(StandardSocketOptions.TCP_NODELAY, true);
        switch (fill(socket, ByteBuffer.allocate(1)).get()) {
          case 'P' -> new Link(socket, false, producers);
          case 'W' -> workers.add(new Link(socket, true, workerReplies));
          case 'R' -> spawn(() -> {
            for (var in = ByteBuffer.allocateDirect(64 << 20); ; arrivals.release()) {
              int entry = fill(socket, in.clear().limit(8)).getInt(), length = in.getInt();
              fill(socket, in.clear().limit(length));
              arrived.put(entry, length);
            }
          });
          default -> spawn(() -> {
            for (var in = ByteBuffer.allocate(1); ; producers.wakeup()) {
              fill(socket, in.clear());
              committed.add(unanswered.take());
            }
          });
        }
      }
    });
    SocketChannel acks = dial(hosts[Math.floorMod(self - 1, hosts.length)], 'A');
    spawn(() -> {
      var log = FileChannel.open(Path.of("bare.log"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      var block = ByteBuffer.allocateDirect(64 << 20);
      log.write(block);
      log.force(true);
      for (int next = 0; ; arrivals.acquire()) {
        int entries = 0, length = 0;
        for (Integer one; (one = arrived.remove(next)) != null; next++, entries++) {
          length += one;
        }
        if (entries > 0) {
          log.write(block.clear().limit(Math.min(length + 1, block.capacity())), 0);
          log.force(false);
          acks.write(ByteBuffer.allocate(entries));
        }
      }
    });
    List<BlockingQueue<int[]>> lanes = new ArrayList<>();
    for (int i = 0; i < streams; i++) {
      SocketChannel socket = dial(hosts[(self + 1) % hosts.length], 'R');
      var lane = new LinkedBlockingQueue<int[]>();
      lanes.add(lane);
      spawn(() -> {
        for (var out = ByteBuffer.allocateDirect(64 << 20); ; ) {
          int[] entry = lane.take();
          socket.write(out.clear().putInt(0, entry[0]).putInt(4, entry[1]).limit(8 + entry[1]));
        }
      });
    }
    spawn(() -> {
      var scratch = ByteBuffer.allocateDirect(1 << 16);
      for (int next = 0; ; LockSupport.parkNanos(1_000_000)) {
        for (int jobs = toDeliver.drainPermits(); jobs > 0; jobs--) {
          workers.get(next++ % workers.size()).socket.write(scratch.clear().limit(bytes));
        }
        for (Link link : ready(workerReplies, 0)) {
          link.wholeMessages(scratch, REPLY);
        }
      }
    });
    spawn(() -> {
      var scratch = ByteBuffer.allocateDirect(1 << 16);
      List<Link> batch = new ArrayList<>();
      long sentAt = 0;
      for (int entry = 0; ; LockSupport.parkNanos(300_000)) {
        for (Link link : ready(producers, 1)) {
          batch.addAll(Collections.nCopies(link.wholeMessages(scratch, bytes), link));
        }
        if (!batch.isEmpty() && System.nanoTime() - sentAt >= 4_000_000) {
          sentAt = System.nanoTime();
          unanswered.add(batch);
          lanes.get(entry % streams).add(new int[] {entry++, batch.size() * bytes});
          batch = new ArrayList<>();
        }
        for (List<Link> saved; (saved = committed.poll()) != null; toDeliver.release(saved.size())) {
          for (Link link : saved) {
            link.socket.write(scratch.clear().limit(REPLY));
          }
        }
      }
    });
  }

  static void client(double rate, long start, long end) throws Exception {
    Selector replies = Selector.open(), jobs = Selector.open();
    List<Link> producers = new ArrayList<>();
    for (int i = 0; i < Math.max(60, hosts.length); i++) {
      producers.add(new Link(dial(hosts[i % hosts.length], 'P'), false, replies));
      new Link(dial(hosts[i % hosts.length], 'W'), true, jobs);
    }
    spawn(() -> {
      for (var scratch = ByteBuffer.allocateDirect(1 << 16); ; LockSupport.parkNanos(1_000_000)) {
        for (Link link : ready(jobs, 1)) {
          int whole = link.wholeMessages(scratch, bytes);
          link.socket.write(scratch.clear().limit(whole * REPLY));
        }
      }
    });
    Thread.sleep(start - System.currentTimeMillis());
    var scratch = ByteBuffer.allocateDirect(1 << 16);
    var random = new Random(start + ProcessHandle.current().pid());
    long next = System.nanoTime(), stop = next + (end - start) * 1_000_000;
    long from = next + (stop - next) / 3;
    long[] took = new long[(int) (rate * (end - start) / 1_000)];
    int sent = 0, answered = 0;
    for (long now = next; now < stop + 1_500_000_000; now = System.nanoTime()) {
      for (; next <= now && next < stop; next += (long) (random.nextExponential() * 1e9 / rate)) {
        Link link = producers.get(random.nextInt(producers.size()));
        link.planned.add(next);
        sent += next >= from ? 1 : 0;
        for (scratch.clear().limit(bytes); scratch.hasRemaining(); ) {
          link.socket.write(scratch);
        }
      }
      for (Link link : ready(replies, 0)) {
        for (int whole = link.wholeMessages(scratch, REPLY); whole > 0; whole--) {
          long planned = link.planned.remove();
          if (planned >= from) {
            took[answered++] = System.nanoTime() - planned;
          }
        }
      }
      LockSupport.parkNanos(300_000);
    }
    Arrays.fill(took, answered, sent, 99_999_000_000L);
    Arrays.sort(took, 0, sent);
    for (double p : new double[] {50, 99, 99.9}) {
      System.out.printf("p%s %.1f ms  ", p, took[(int) (sent * p / 100)] / 1e6);
    }
    System.out.println();
  }

  static List<Link> ready(Selector selector, long waitMillis) throws IOException {
    List<Link> links = new ArrayList<>();
    if (waitMillis == 0) {
      selector.selectNow(key -> links.add((Link) key.attachment()));
    } else {
      selector.select(key -> links.add((Link) key.attachment()), waitMillis);
    }
    return links;
  }

  static SocketChannel dial(String host, char kind) throws Exception {
    while (true) {
      try {
        var socket = SocketChannel.open(new InetSocketAddress(host, PORT));
        socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
        socket.write(ByteBuffer.wrap(new byte[] {(byte) kind}));
        return socket;
      } catch (ConnectException e) {
        Thread.sleep(200);
      }
    }
  }

  static ByteBuffer fill(SocketChannel socket, ByteBuffer buffer) throws IOException {
    while (buffer.hasRemaining()) {
      if (socket.read(buffer) < 0) {
        throw new EOFException();
      }
    }
    return buffer.flip();
  }

  static void spawn(Task task) {
    new Thread(() -> {
      try {
        task.run();
      } catch (IOException e) {
        // The other side has finished.
      } catch (Exception e) {
        e.printStackTrace();
      }
    }).start();
  }
}

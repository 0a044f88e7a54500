package peers;

import com.sun.nio.file.ExtendedOpenOption;
import java.lang.foreign.Arena;
import java.net.*;
import java.nio.ByteBuffer;
import java.nio.channels.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32C;

/**
 * The least that majority-durable replication can cost: one byte stream, one file a node, group
 * commit, CRC32C checked on each follower. No elections, terms, index, recovery or clients: node 0
 * makes the records, 64 of 5 KB an entry. Writes use O_DIRECT on a recycled file.
 */
public final class Floor {
  static final int RING = 128 << 20, BLOCK = 4096, HEADER = 16, MAX_WRITE = 4 << 20;
  static final int RECORD = 5120, BATCH = 64, ENTRIES_IN_FLIGHT = 128, PORT = 19290;
  static final Path DATA = Path.of(System.getProperty("data"));
  static final byte[] NOISE = new byte[16 << 20];
  static int self;
  static final ByteBuffer ring = Arena.global().allocate(RING, BLOCK).asByteBuffer();
  /** End of the last whole, checksummed entry in the ring. */
  static volatile long tail;
  /** Durable position per node; a follower uses slot 0 only. */
  static final AtomicLongArray durable = new AtomicLongArray(3);
  static final List<Thread> consumers = new ArrayList<>();
  record Pending(long end, Runnable done) { }
  static final Queue<Pending> pending = new ConcurrentLinkedQueue<>();
  interface Job { void run() throws Exception; }

  public static void main(String[] args) throws Exception {
    self = Integer.parseInt(args[0]);
    if (self == 0) lead(); else follow();
  }

  static void lead() throws Exception {
    consumers.add(spawn(() -> writeToDisk(Floor::commit)));
    for (int i = 1; i < 3; i++) {
      int node = i;
      SocketChannel socket = connect(PORT + node);
      consumers.add(spawn(() -> {
        for (long sent = 0; ; ) sent += socket.write(span(sent, awaitTail(sent)));
      }));
      spawn(() -> {
        ByteBuffer ack = ByteBuffer.allocateDirect(8);
        while (socket.read(ack) >= 0) {
          if (ack.hasRemaining()) continue;
          durable.set(node, ack.getLong(0));
          ack.clear();
          commit();
        }
      });
    }
    new Random(1).nextBytes(NOISE);
    measure("warm", 0, 2);
    measure("open", 45_000, 8);
    measure("max", 0, Integer.getInteger("secs"));
  }

  /** Rate 0 keeps 40 MB in flight. */
  static void measure(String name, int rate, int secs) throws Exception {
    Semaphore inFlight = new Semaphore(ENTRIES_IN_FLIGHT);
    Random random = new Random(2);
    long records = 0, cpu = cpuNanos(), t0 = System.nanoTime();
    for (; System.nanoTime() - t0 < secs * 1_000_000_000L; records += BATCH) {
      if (rate > 0) LockSupport.parkNanos(t0 + records * 1_000_000_000L / rate - System.nanoTime());
      inFlight.acquire();
      append(random.nextInt(NOISE.length - BATCH * RECORD), BATCH * RECORD, inFlight::release);
    }
    inFlight.acquire(ENTRIES_IN_FLIGHT);
    System.out.printf("%s rate=%d done/s=%.0f cpu_us=%.0f%n",
        name, rate, records * 1e9 / (System.nanoTime() - t0), (cpuNanos() - cpu) / 1e3 / records);
  }

  static long cpuNanos() throws Exception {
    long nanos = ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    for (String pid : Files.readAllLines(DATA.resolve("pids"))) {
      nanos += ProcessHandle.of(Long.parseLong(pid)).orElseThrow().info().totalCpuDuration().orElseThrow().toNanos();
    }
    return nanos;
  }

  static void append(int offset, int length, Runnable done) {
    long start = tail, end = start + HEADER + length;
    while (end + BLOCK - Math.min(durable.get(0), Math.min(durable.get(1), durable.get(2))) > RING) {
      LockSupport.parkNanos(50_000);
    }
    CRC32C crc = new CRC32C();
    crc.update(NOISE, offset, length);
    span(start, end).putInt(length).putInt((int) crc.getValue());
    for (long at = start + HEADER; at < end; ) {
      ByteBuffer part = span(at, end);
      part.put(NOISE, offset + (int) (at - start - HEADER), part.capacity());
      at += part.capacity();
    }
    pending.add(new Pending(end, done));
    publish(end);
  }

  static synchronized void commit() {
    long a = durable.get(0), b = durable.get(1), c = durable.get(2);
    long majority = Math.max(Math.min(a, b), Math.min(Math.max(a, b), c));
    for (Pending p; (p = pending.peek()) != null && p.end <= majority; pending.poll()) p.done.run();
  }

  static void follow() throws Exception {
    SocketChannel socket = ServerSocketChannel.open()
        .bind(new InetSocketAddress(Peer.HOST, PORT + self)).accept();
    socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
    ByteBuffer ack = ByteBuffer.allocateDirect(8);
    consumers.add(spawn(() -> writeToDisk(() -> socket.write(ack.clear().putLong(0, durable.get(0))))));
    CRC32C crc = new CRC32C();
    for (long received = 0, checked = 0; ; ) {
      int n = socket.read(span(received, received + MAX_WRITE));
      if (n < 0) return;
      received += n;
      while (received - checked >= HEADER) {
        int at = (int) (checked % RING);
        long end = checked + HEADER + ring.getInt(at);
        if (end > received) break;
        crc.reset();
        for (long p = checked + HEADER; p < end; ) {
          ByteBuffer part = span(p, end);
          p += part.capacity();
          crc.update(part);
        }
        if ((int) crc.getValue() != ring.getInt(at + 4)) throw new IllegalStateException("checksum");
        checked = end;
      }
      if (checked > tail) publish(checked);
    }
  }

  /** Writes whole blocks, so the last partial block is written again by the next round. */
  static void writeToDisk(Job synced) throws Exception {
    FileChannel file = FileChannel.open(DATA.resolve("log" + self), StandardOpenOption.WRITE, ExtendedOpenOption.DIRECT);
    long size = file.size();
    for (long done = 0; ; ) {
      long end = Math.min(awaitTail(done), done + MAX_WRITE), to = (end + BLOCK - 1) & -BLOCK;
      for (long at = done & -BLOCK; at < to; ) at += file.write(span(at, to), at % size);
      file.force(false);
      durable.set(0, done = end);
      synced.run();
    }
  }

  static ByteBuffer span(long from, long to) {
    int at = (int) (from % RING);
    return ring.slice(at, (int) Math.min(to - from, RING - at));
  }

  static void publish(long end) {
    tail = end;
    consumers.forEach(LockSupport::unpark);
  }

  static long awaitTail(long beyond) {
    while (tail <= beyond) LockSupport.park();
    return tail;
  }

  static SocketChannel connect(int port) throws Exception {
    while (true) {
      try {
        return SocketChannel.open(new InetSocketAddress(Peer.HOST, port))
            .setOption(StandardSocketOptions.TCP_NODELAY, true);
      } catch (ConnectException notYet) {
        Thread.sleep(50);
      }
    }
  }

  static Thread spawn(Job job) {
    return Thread.ofPlatform().daemon().start(() -> {
      try {
        job.run();
      } catch (Exception e) {
        e.printStackTrace();
        Runtime.getRuntime().halt(1);
      }
    });
  }
}

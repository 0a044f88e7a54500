package io.tidewater.chaos.fault;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A proxy at each node's advertised address. A cut link holds its bytes and closes nothing, as a
 * real partition does, and delivers them when it heals.
 */
final class Network implements AutoCloseable {
  static final int CLIENT = 0;
  private static final int FRAME_HEADER_BYTES = 10;

  interface Cut {
    boolean blocks(int from, int to);
  }

  private record Front(int port, int nodePort, Set<Socket> clients) {}

  private final Map<Integer, Front> fronts = new ConcurrentHashMap<>();
  private final Map<Integer, ServerSocket> listeners = new ConcurrentHashMap<>();
  private volatile Cut cut = (from, to) -> false;
  private volatile boolean heldNodes;
  private volatile int hidden = CLIENT;
  private volatile boolean resetsLoad;
  private volatile boolean heldLoad;

  void front(int node, int port, int nodePort) throws IOException {
    fronts.put(node, new Front(port, nodePort, ConcurrentHashMap.newKeySet()));
    listen(node);
  }

  /** Ends clients' connections to the node, and refuses new ones until {@link #listen}. */
  void turnClientsAway(int node) throws IOException {
    requireNonNull(listeners.remove(node)).close();
    for (Socket client : requireNonNull(fronts.get(node)).clients()) {
      client.close();
    }
  }

  void listen(int node) throws IOException {
    Front front = requireNonNull(fronts.get(node));
    ServerSocket listener = new ServerSocket(front.port(), 1_024, InetAddress.getLoopbackAddress());
    listeners.put(node, listener);
    Thread.startVirtualThread(() -> {
      try {
        while (true) {
          Socket caller = listener.accept();
          Thread.startVirtualThread(() -> connect(caller, node, front));
        }
      } catch (IOException e) {
        // The listener was closed.
      }
    });
  }

  void cut(Cut links) {
    heldNodes = false;
    cut = links;
  }

  /** Whether the last cut stopped anything on its way from one node to another. */
  boolean heldNodes() {
    return heldNodes;
  }

  /**
   * Holds or resets the load's connections to the node, and leaves those that other nodes make for
   * it.
   */
  void hideFromLoad(int node, boolean reset) {
    resetsLoad = reset;
    heldLoad = false;
    hidden = node;
  }

  boolean heldLoad() {
    return heldLoad;
  }

  void heal() {
    hidden = CLIENT;
    cut = (from, to) -> false;
  }

  @Override
  public void close() throws IOException {
    heal();
    for (ServerSocket listener : listeners.values()) {
      listener.close();
    }
  }

  private void connect(Socket caller, int node, Front front) {
    try (caller;
        Socket callee = new Socket(InetAddress.getLoopbackAddress(), front.nodePort())) {
      caller.setTcpNoDelay(true);
      callee.setTcpNoDelay(true);
      InputStream in = caller.getInputStream();
      byte[] header = in.readNBytes(FRAME_HEADER_BYTES);
      if (header.length < FRAME_HEADER_BYTES) {
        return;
      }
      byte[] hello = in.readNBytes(ByteBuffer.wrap(header).getInt(2));
      int dialler = diallerOf(ByteBuffer.wrap(hello));
      if (dialler == CLIENT) {
        front.clients().add(caller);
      }
      Caller who = new Caller(caller.getPort(), front.port());
      awaitOpen(dialler, node, who);
      callee.getOutputStream().write(header);
      callee.getOutputStream().write(hello);
      Thread.startVirtualThread(() -> pump(caller, callee, dialler, node, who));
      pump(callee, caller, node, dialler, who);
    } catch (IOException | InterruptedException e) {
      // The node is down, and the caller sees its connection close.
    } finally {
      front.clients().remove(caller);
    }
  }

  private void pump(Socket source, Socket sink, int from, int to, Caller who) {
    byte[] buffer = new byte[64 << 10];
    try (sink) {
      for (int count = 0; count >= 0; ) {
        sink.getOutputStream().write(buffer, 0, count);
        count = source.getInputStream().read(buffer);
        awaitOpen(from, to, who);
      }
    } catch (IOException | InterruptedException e) {
      // One side has gone, and closing the sink tells the other.
    }
  }

  private void awaitOpen(int from, int to, Caller who) throws IOException, InterruptedException {
    while (Math.min(from, to) == CLIENT && Math.max(from, to) == hidden && who.isLoad()) {
      heldLoad = true;
      if (resetsLoad) {
        throw new IOException("reset");
      }
      Thread.sleep(10);
    }
    while (cut.blocks(from, to)) {
      if (from != CLIENT && to != CLIENT && from != to) {
        heldNodes = true;
      }
      Thread.sleep(10);
    }
  }

  /** By docs/internals/formats-wire.md: kind, tag, version, cluster, and then the dialler's ID. */
  private static int diallerOf(ByteBuffer hello) {
    for (int skipped = 0; skipped < 4; ) {
      skipped += hello.get() >= 0 ? 1 : 0;
    }
    return hello.get() >> 1; // A zigzag varint, and these nodes have IDs below 64.
  }
}

package io.tidewater.chaos.fault;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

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

  private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();
  private volatile Cut cut = (from, to) -> false;
  private volatile boolean heldNodes;

  /** Returns the port that leads to the node's own. */
  int front(int node, int port) throws IOException {
    ServerSocket listener = new ServerSocket(0, 1_024, InetAddress.getLoopbackAddress());
    listeners.add(listener);
    Thread.startVirtualThread(() -> {
      try {
        while (true) {
          Socket caller = listener.accept();
          Thread.startVirtualThread(() -> connect(caller, node, port));
        }
      } catch (IOException e) {
        // The network was closed.
      }
    });
    return listener.getLocalPort();
  }

  void cut(Cut links) {
    heldNodes = false;
    cut = links;
  }

  /** Whether the last cut stopped anything on its way from one node to another. */
  boolean heldNodes() {
    return heldNodes;
  }

  void heal() {
    cut = (from, to) -> false;
  }

  @Override
  public void close() throws IOException {
    heal();
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }

  private void connect(Socket caller, int node, int port) {
    try (caller;
        Socket callee = new Socket(InetAddress.getLoopbackAddress(), port)) {
      caller.setTcpNoDelay(true);
      callee.setTcpNoDelay(true);
      InputStream in = caller.getInputStream();
      byte[] header = in.readNBytes(FRAME_HEADER_BYTES);
      if (header.length < FRAME_HEADER_BYTES) {
        return;
      }
      byte[] hello = in.readNBytes(ByteBuffer.wrap(header).getInt(2));
      int dialler = diallerOf(ByteBuffer.wrap(hello));
      awaitOpen(dialler, node);
      callee.getOutputStream().write(header);
      callee.getOutputStream().write(hello);
      Thread.startVirtualThread(() -> pump(caller, callee, dialler, node));
      pump(callee, caller, node, dialler);
    } catch (IOException | InterruptedException e) {
      // The node is down, and the caller sees its connection close.
    }
  }

  private void pump(Socket source, Socket sink, int from, int to) {
    byte[] buffer = new byte[64 << 10];
    try (sink) {
      for (int count = 0; count >= 0; ) {
        sink.getOutputStream().write(buffer, 0, count);
        count = source.getInputStream().read(buffer);
        awaitOpen(from, to);
      }
    } catch (IOException | InterruptedException e) {
      // One side has gone, and closing the sink tells the other.
    }
  }

  private void awaitOpen(int from, int to) throws InterruptedException {
    while (cut.blocks(from, to)) {
      if (from != CLIENT && to != CLIENT && from != to) {
        heldNodes = true;
      }
      Thread.sleep(10);
    }
  }

  /** By docs/formats-wire.md: kind, tag, version, cluster, and then the dialler's ID. */
  private static int diallerOf(ByteBuffer hello) {
    for (int skipped = 0; skipped < 4; ) {
      skipped += hello.get() >= 0 ? 1 : 0;
    }
    return hello.get() >> 1; // A zigzag varint, and these nodes have IDs below 64.
  }
}

package io.tidewater.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;

/**
 * Plays a pooler in transaction mode that has one server connection. Like PgBouncer, it refuses a
 * search path at the start, and any database but its own.
 */
final class SharingPooler implements AutoCloseable {
  private static final int PROTOCOL = 3 << 16;

  private final ServerSocket door = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
  private final Socket server;
  private final byte[] greeting;

  /** The server must ask for no password. */
  SharingPooler(int serverPort) throws IOException {
    server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
    byte[] start = "user\0test\0database\0postgres\0\0".getBytes(UTF_8);
    server
        .getOutputStream()
        .write(
            ByteBuffer.allocate(8 + start.length)
                .putInt(8 + start.length)
                .putInt(PROTOCOL)
                .put(start)
                .array());
    greeting = readThrough(server, "Z");
    Thread.startVirtualThread(this::acceptAll);
  }

  String url(String database) {
    return "postgres://test@127.0.0.1:" + door.getLocalPort() + "/" + database + "?sslmode=disable";
  }

  @Override
  public void close() throws IOException {
    door.close();
    server.close();
  }

  private void acceptAll() {
    try {
      while (true) {
        Socket client = door.accept();
        Thread.startVirtualThread(() -> serve(client));
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void serve(Socket client) {
    try (client) {
      var in = new DataInputStream(client.getInputStream());
      String start = new String(in.readNBytes(in.readInt() - 4), UTF_8);
      if (start.contains("search_path")) {
        refuse(client, "unsupported startup parameter: search_path");
      } else if (!start.contains("database\0postgres\0")) {
        refuse(client, "no such database");
      } else {
        client.getOutputStream().write(greeting);
        while (true) {
          client.getOutputStream().write(exchange(readThrough(client, "SQ")));
        }
      }
    } catch (IOException closed) {
      // The client has left.
    }
  }

  private synchronized byte[] exchange(byte[] request) throws IOException {
    server.getOutputStream().write(request);
    return readThrough(server, "Z");
  }

  private static void refuse(Socket client, String words) throws IOException {
    byte[] fields = ("SFATAL\0C08P01\0M" + words + "\0\0").getBytes(UTF_8);
    var out = new DataOutputStream(client.getOutputStream());
    out.write('E');
    out.writeInt(4 + fields.length);
    out.write(fields);
  }

  /** Messages up to one of these kinds. A server's process ID is replaced, as by any pooler. */
  private static byte[] readThrough(Socket socket, String lastKinds) throws IOException {
    var in = new DataInputStream(socket.getInputStream());
    var bytes = new ByteArrayOutputStream();
    var out = new DataOutputStream(bytes);
    int kind;
    do {
      kind = in.readByte();
      int length = in.readInt();
      byte[] body = in.readNBytes(length - 4);
      out.write(kind);
      out.writeInt(length);
      out.write(kind == 'K' ? new byte[body.length] : body);
    } while (lastKinds.indexOf(kind) < 0);
    return bytes.toByteArray();
  }
}

package io.tidewater.cli;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Finds ports on loopback that no other local cluster will take while this process lives. */
final class FreePorts {
  private static final InetAddress HOST = InetAddress.ofLiteral(LocalLayout.HOST);

  /** Below the ports that kernels give to outgoing connections, which could take a dead node's. */
  private static final int FROM = 10_000;

  private static final int TO = 32_000;

  /** A port looks free while its node starts or is down, so the same number is held in UDP. */
  private static final List<DatagramSocket> CLAIMS = new ArrayList<>();

  private FreePorts() {}

  /** Returns the first of so many in a row. */
  static synchronized int find(int count) {
    SplittableRandom random = new SplittableRandom();
    for (int tries = 0; tries < 100; tries++) {
      int first = random.nextInt(FROM, TO - count);
      if (claim(first, count)) {
        return first;
      }
    }
    throw new UserError("found no " + count + " free ports in a row");
  }

  static boolean isFree(int port) {
    try {
      probe(port);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static boolean claim(int first, int count) {
    List<DatagramSocket> claims = new ArrayList<>();
    try {
      for (int port = first; port < first + count; port++) {
        // The claim comes first, as a probe could make the owner's node fail to bind.
        claims.add(new DatagramSocket(port, HOST));
        probe(port);
      }
    } catch (IOException e) {
      claims.forEach(DatagramSocket::close);
      return false;
    }
    CLAIMS.addAll(claims);
    return true;
  }

  private static void probe(int port) throws IOException {
    new ServerSocket(port, 1, HOST).close();
  }
}

package io.tidewater.transport;

import java.net.InetSocketAddress;

/** Addresses as people write them. */
public final class Addresses {
  private Addresses() {}

  /** Reads {@code host:port} or {@code [ipv6]:port}, without looking the host up. */
  public static InetSocketAddress parse(String address) {
    int colon = address.lastIndexOf(':');
    String port = address.substring(colon + 1);
    if (colon < 1
        || address.contains("/")
        || !port.matches("[0-9]{1,5}")
        || Integer.parseInt(port) > 65_535) {
      throw new IllegalArgumentException("an address must be HOST:PORT, got \"" + address + "\"");
    }
    return InetSocketAddress.createUnresolved(
        address.substring(0, colon).replaceAll("^\\[|\\]$", ""), Integer.parseInt(port));
  }
}

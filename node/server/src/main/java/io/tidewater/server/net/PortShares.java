package io.tidewater.server.net;

import java.util.function.IntSupplier;

/**
 * Shares the descriptors that clients may have between the native port and the HTTP port. Either
 * may use what the other does not, but for an eighth, so that a crowd at one never closes the
 * other.
 */
public final class PortShares {
  private final int clients;
  private volatile IntSupplier nativeClients = () -> 0;
  private volatile IntSupplier httpClients = () -> 0;

  /** Crowds at both ports must leave some of the descriptors for the node's files and peers. */
  public PortShares(long descriptors) {
    long spare = descriptors - descriptors / 4 - NetLimits.peerConnectionsFor(descriptors);
    clients = (int) Math.min(spare, Integer.MAX_VALUE);
  }

  public void countNativeBy(IntSupplier count) {
    nativeClients = count;
  }

  public void countHttpBy(IntSupplier count) {
    httpClients = count;
  }

  /** How many clients the native port may have now. */
  public int nativeMax() {
    return leftBy(httpClients.getAsInt());
  }

  public int httpMax() {
    return leftBy(nativeClients.getAsInt());
  }

  private int leftBy(int others) {
    return Math.max(clients / 8, clients - Math.max(others, clients / 8));
  }
}

package io.tidewater.bench.web;

/**
 * How a run's producers reach the queue. Its workers always use the Java client.
 *
 * @param tokenName signs SQS requests, if the run has a token
 */
public record Door(Protocol protocol, Connections connections, String tokenName) {
  public static final Door JAVA = new Door(Protocol.JAVA, Connections.KEPT, "");

  /** All but the first send one job a request. */
  public enum Protocol {
    JAVA,
    HTTP,
    SQS
  }

  /** What becomes of a connection after a request. */
  public enum Connections {
    KEPT,
    /** It is closed, and the next one makes a whole TLS handshake. */
    NEW,
    /** It is closed, and the next one resumes a TLS session. */
    RESUMED
  }

  /** Roughly how many times as much CPU a send takes the generator as on a kept connection. */
  public int costOfSend(boolean tls) {
    if (connections == Connections.KEPT) {
      return 1;
    }
    return tls ? 8 : 2;
  }

  public boolean overHttp() {
    return protocol != Protocol.JAVA;
  }
}

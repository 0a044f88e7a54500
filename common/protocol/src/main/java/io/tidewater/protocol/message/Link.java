package io.tidewater.protocol.message;

/** One end of a connection between a client and a node. */
public interface Link {
  /** Never blocks. Messages arrive in order until the connection ends; later ones are dropped. */
  void send(Message message);

  /** Also runs {@code gone}, on the caller's thread, once the message holds no more memory here. */
  void send(Message message, Runnable gone);

  void close();

  /** Bytes that are encoded and wait for room in the socket. It falls as the other end reads. */
  default long unsentBytes() {
    return 0;
  }

  /** The other end's, for people to read. Empty if that is not known. */
  default String address() {
    return "";
  }
}

package io.tidewater.server.net;

import io.tidewater.transport.SpareTurn;
import java.util.function.Consumer;

/**
 * Decides whether a client's socket is read. An overloaded node thus slows its senders down instead
 * of buffering or refusing. Thread-safe.
 */
final class ReadGate {
  private static final int UNHANDLED_BYTES_MAX = 4 << 20;

  /** Less than one such part is no progress, or a sender could keep its turn by trickling. */
  private static final int STEPS_OF_A_FRAME = 16;

  private final Consumer<Boolean> reading;
  private final int readBytes;
  private final ByteBudget enqueues;
  private final ByteBudget partialFrames;
  private final SpareTurn spare;
  private final String caller;
  private final Runnable retry = this::decide;
  private boolean carriesEnqueues;
  private int sidesBackedUp;
  private boolean closed;
  private boolean hasSpareTurn;

  /** Its frame takes no memory, as it waits in the temporary file until it is whole. */
  private volatile boolean hasFileTurn;

  private boolean fileFailed;
  private long unhandledBytes;
  private int frameBytes;
  private int reservedBytes;
  private int progressBytes;
  private int silentTicks;

  /** {@code readBytes} is the most that one read takes, and so how far it can overrun a budget. */
  ReadGate(
      Consumer<Boolean> reading,
      int readBytes,
      ByteBudget enqueues,
      ByteBudget partialFrames,
      SpareTurn spare,
      String caller) {
    this.spare = spare;
    this.caller = caller;
    this.readBytes = readBytes;
    this.reading = reading;
    this.enqueues = enqueues;
    this.partialFrames = partialFrames;
  }

  /** Whole frames have arrived, and are on their way to the state-machine thread. */
  void arrived(int bytes, long enqueueBytes) {
    if (enqueueBytes > 0) {
      enqueues.take(enqueueBytes);
    }
    synchronized (this) {
      carriesEnqueues |= enqueueBytes > 0;
      unhandledBytes += bytes;
    }
    endFrame();
  }

  /**
   * A read has ended inside a frame of this size. Even a connection's first enqueue may have to
   * wait.
   */
  synchronized void incomplete(int bytes, int arrivedBytes, boolean isEnqueue) {
    carriesEnqueues |= isEnqueue;
    if (arrivedBytes - progressBytes >= bytes / STEPS_OF_A_FRAME) {
      progressBytes = arrivedBytes;
      silentTicks = 0;
    }
    if (bytes > readBytes && frameBytes == 0) {
      frameBytes = bytes;
      decide();
    }
  }

  boolean hasFileTurn() {
    return hasFileTurn;
  }

  /** The rest of this frame waits for memory. */
  synchronized void fileFailed() {
    if (hasFileTurn) {
      hasFileTurn = false;
      fileFailed = true;
      spare.release(caller, false);
      decide();
    }
  }

  String caller() {
    return caller;
  }

  /** Counts a tick in which others waited for room, and returns how many this client has wasted. */
  synchronized int countWastedTick() {
    silentTicks += reservedBytes > 0 ? 1 : 0;
    return silentTicks;
  }

  synchronized void handled(int bytes) {
    boolean wasFull = unhandledBytes > UNHANDLED_BYTES_MAX;
    unhandledBytes -= bytes;
    if (wasFull) {
      decide();
    }
  }

  /** A side's view has changed: the client leaves too many replies unread, or requests open. */
  synchronized void setBackedUp(boolean backedUp) {
    sidesBackedUp += backedUp ? 1 : -1;
    decide();
  }

  void close() {
    synchronized (this) {
      closed = true;
    }
    endFrame();
  }

  private void endFrame() {
    int freed;
    boolean wasSpare;
    boolean hadTurn;
    synchronized (this) {
      freed = reservedBytes;
      wasSpare = hasSpareTurn;
      hadTurn = freed > 0 || hasFileTurn;
      hasSpareTurn = false;
      hasFileTurn = false;
      fileFailed = false;
      frameBytes = 0;
      reservedBytes = 0;
      progressBytes = 0;
      silentTicks = 0;
      decide();
    }
    if (hadTurn) {
      spare.release(caller, wasSpare);
      partialFrames.release(wasSpare ? 0 : freed);
      partialFrames.wake();
    }
  }

  private synchronized void decide() {
    if (!closed) {
      reading.accept(mayRead());
    }
  }

  /** A frame with a reservation is always finished, so held-back enqueues never hold one. */
  private boolean mayRead() {
    if (reservedBytes > 0) {
      return true;
    }
    if (sidesBackedUp > 0
        || unhandledBytes > UNHANDLED_BYTES_MAX
        || (carriesEnqueues && !enqueues.takeOrWait(0, retry))) {
      return false;
    }
    if (frameBytes == 0 || hasFileTurn) {
      return true;
    }
    if (takeTurn()) {
      reservedBytes = frameBytes;
      return true;
    }
    hasFileTurn = !fileFailed && spare.takeInFile(caller);
    return hasFileTurn;
  }

  private boolean takeTurn() {
    if (partialFrames.takeOrWait(frameBytes, retry)) {
      spare.noteHold(caller);
      return true;
    }
    hasSpareTurn = spare.take(caller);
    return hasSpareTurn;
  }
}

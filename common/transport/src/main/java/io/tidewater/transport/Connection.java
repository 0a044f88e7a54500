package io.tidewater.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import io.tidewater.protocol.message.Message;
import io.tidewater.transport.TransportException.Kind;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One end of a connection. Its public methods are safe on any thread. Messages sent before the
 * handshake ends wait for it, and those sent close together cost one wake-up and one write.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures of I/O arrive as the channel's end.
public final class Connection implements Line {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final int HANDSHAKE_BYTES_MAX = 8 << 10;
  private static final long MOVE_RETRY_NANOS = 10_000_000;

  private final Home home;
  private final Settings settings;
  private final Opening opening;
  private final Outbound outbound;
  private final Keepalive keepalive;
  private volatile @Nullable Receiver receiver;
  private volatile @Nullable Channel channel;
  private @Nullable Inbound straightReader;
  private boolean isPeer;
  private volatile boolean onlyEnqueues;
  private final Visitor visitor = new Visitor();
  private volatile boolean writeScheduled;
  private volatile boolean open;
  private volatile boolean ended;
  private volatile boolean reading = true;
  private volatile int frameBytesMax;
  private volatile int readBytesMax = Scratch.BYTES;
  private volatile Handshake.@Nullable Welcome welcome;

  Connection(IoThread thread, Settings settings, Opening opening, @Nullable Receiver receiver) {
    home = new Home(thread);
    this.settings = settings;
    this.opening = opening;
    this.receiver = receiver;
    frameBytesMax = settings.frameBytesMax();
    keepalive = new Keepalive(this, home, settings);
    outbound = new Outbound(settings.codec(), keepalive);
  }

  @Override
  public void send(Message message) {
    outbound.add(message, null);
    scheduleWrite();
  }

  /** {@code gone} runs on an I/O thread. */
  @Override
  public void send(Message message, Runnable gone) {
    outbound.add(message, gone);
    scheduleWrite();
  }

  @Override
  public void sendLater(Message message) {
    outbound.add(message, null);
  }

  @Override
  public void flush() {
    scheduleWrite();
  }

  /** Writes what the socket will take of the messages sent so far, and closes. */
  @Override
  public void close() {
    onLoop(() -> {
      write();
      end(new TransportException(Kind.CLOSED, "this side closed the connection"));
    });
  }

  /** Closes, and tells the other side why. On the connection's thread that happens at once. */
  @Override
  public void turnAway(TransportException cause) {
    if (home.isCurrent()) {
      deny(cause);
    } else {
      onLoop(() -> deny(cause));
    }
  }

  @Override
  public void setReading(boolean reading) {
    if (this.reading != reading) {
      this.reading = reading;
      if (home.isCurrent()) {
        applyReading();
      } else {
        onLoop(this::applyReading);
      }
    }
  }

  /** Replaces {@link Settings#frameBytesMax} here, say to allow a client less than a peer. */
  public void limitFrames(int bytesMax) {
    frameBytesMax = bytesMax;
  }

  /** Caps the bytes of one read, which are 128 KiB at most by default. */
  public void limitReads(int bytesMax) {
    readBytesMax = Math.min(bytesMax, Scratch.BYTES);
  }

  @Override
  public long unsentBytes() {
    return outbound.unsentBytes();
  }

  /** Whether the handshake has succeeded and the connection has not ended. */
  public boolean isOpen() {
    return open;
  }

  /** The listening side's identity; null unless the handshake succeeded. */
  public Handshake.@Nullable Welcome welcome() {
    return welcome;
  }

  @Override
  public @Nullable SocketAddress remoteAddress() {
    Channel current = channel;
    return current == null ? null : current.remoteAddress();
  }

  /** Null without TLS. It holds the other side's certificate, if that sent one. */
  public @Nullable SSLSession tlsSession() {
    Channel current = channel;
    SslHandler tls = current == null ? null : current.pipeline().get(SslHandler.class);
    return tls == null ? null : tls.engine().getSession();
  }

  void attach(Channel attached) {
    channel = attached;
    attached.config().setRecvByteBufAllocator(new ReadSizes(this));
    Inbound inbound = new Inbound(this, settings.codec(), keepalive);
    if (settings.tls() == null
        && attached instanceof UnixChannel unix
        && unix.fd() instanceof Socket socket) {
      outbound.writeStraightTo(socket);
      straightReader = inbound;
      readStraight();
    }
    attached.pipeline().addLast(inbound);
    keepalive.arm();
    if (ended) {
      attached.close();
    }
  }

  /** Runs the check twice a second while a handshake or a sign of life is overdue. */
  void whileUnanswered(Runnable check) {
    keepalive.whileUnanswered(check);
  }

  /** Ends it from any thread. */
  void abort(TransportException cause) {
    onLoop(() -> end(cause));
  }

  void moveTo(IoThread target, boolean asPeer) {
    onLoop(() -> moveOnceWritten(target, asPeer));
  }

  /** Netty forgets a write that waits for room when its channel changes threads. */
  private void moveOnceWritten(IoThread target, boolean asPeer) {
    if (open && outbound.unsentBytes() > 0) {
      home.schedule(() -> moveOnceWritten(target, asPeer), MOVE_RETRY_NANOS);
    } else if (open) {
      home.move(
          Objects.requireNonNull(channel),
          target,
          failure -> {
            if (failure != null) {
              end(TransportException.of(failure));
              return;
            }
            readStraight();
            if (asPeer) {
              hasten();
            }
          });
    }
  }

  private void readStraight() {
    if (straightReader != null) {
      home.thread().rounds().readStraight(Objects.requireNonNull(channel), straightReader);
    }
  }

  /** From now on it waits for no beat. */
  void hasten() {
    isPeer = true;
    try {
      home.thread().rounds().hasten(Objects.requireNonNull(channel));
    } catch (Exception e) {
      end(TransportException.of(e));
    }
  }

  void connected() {
    Handshake first = opening.first();
    if (first != null) {
      writeHandshake(first);
    }
  }

  void shake(Handshake handshake) throws TransportException {
    if (handshake instanceof Handshake.Denied denied) {
      end(new TransportException(denied.kind(), "the other side says: " + denied.message()));
    } else if (open) {
      throw new TransportException(Kind.MALFORMED, "the handshake was repeated");
    } else {
      opening.answer(this, handshake);
    }
  }

  void welcome(Handshake.Welcome identity, int diallersVersion, Receiver accepted) {
    onlyEnqueues = diallersVersion == ProtocolVersions.ENQUEUE_ONLY;
    receiver = accepted;
    writeHandshake(identity);
    opened(identity);
  }

  void opened(Handshake.Welcome identity) {
    welcome = identity;
    open = true;
    applyReading();
    Objects.requireNonNull(receiver).opened(this);
    write();
  }

  void deliver(List<Message> messages, int bytes) {
    if (!isPeer) {
      home.thread().pace().heard(visitor, messages.get(messages.size() - 1));
    }
    Objects.requireNonNull(receiver).received(this, messages, bytes);
  }

  void incomplete(int frameBytes, int arrivedBytes, long tag) {
    if (open && frameBytes > 0) {
      Objects.requireNonNull(receiver).incomplete(this, frameBytes, arrivedBytes, tag);
    }
  }

  @Nullable SpoolFile fileForFrame() {
    return open ? Objects.requireNonNull(receiver).fileForFrame() : null;
  }

  void fileFailed(IOException cause) {
    Objects.requireNonNull(receiver).fileFailed(cause);
  }

  void heardBeat() {
    if (open) {
      Objects.requireNonNull(receiver).beat(this);
    }
  }

  void beat() {
    Channel current = Objects.requireNonNull(channel);
    if (outbound.unsentBytes() == 0 && current.isWritable()) {
      ByteBuf out = current.alloc().directBuffer(Frames.HEADER_BYTES + 1);
      Frames.end(out, Frames.begin(out, Frames.BEAT));
      outbound.writeFrames(current, out, List.of());
    }
  }

  /** Ends the connection, and tells the other side why if the socket has room. */
  void deny(TransportException cause) {
    if (!ended) {
      writeHandshake(new Handshake.Denied(cause.kind(), String.valueOf(cause.getMessage())));
      end(cause);
    }
  }

  void end(TransportException cause) {
    if (ended) {
      return;
    }
    ended = true;
    open = false;
    Channel current = channel;
    if (current != null) {
      current.close();
    }
    Receiver hearing = receiver;
    if (hearing == null) {
      LOG.debug("Dropped a connection from {}: {}", remoteAddress(), cause.getMessage());
    } else {
      outbound.discard();
      hearing.closed(this, cause);
    }
  }

  boolean onlyEnqueues() {
    return onlyEnqueues;
  }

  boolean hasEnded() {
    return ended;
  }

  boolean isReading() {
    return open && reading;
  }

  int readBytesMax() {
    return readBytesMax;
  }

  int frameBytesMax() {
    return open ? frameBytesMax : HANDSHAKE_BYTES_MAX;
  }

  private void applyReading() {
    if (open) {
      Objects.requireNonNull(channel).config().setAutoRead(reading);
      keepalive.setPaused(!reading);
    }
  }

  private void writeHandshake(Handshake handshake) {
    Channel current = Objects.requireNonNull(channel);
    ByteBuf out = current.alloc().directBuffer();
    int start = Frames.begin(out, Frames.HANDSHAKE);
    Frames.HANDSHAKES.write(out, handshake);
    // An HTTP port dialled by mistake answers a finished line at once, and so gives itself away.
    out.writeCharSequence("\r\n\r\n", StandardCharsets.US_ASCII);
    Frames.end(out, start);
    outbound.writeFrames(current, out, List.of());
  }

  /** Two senders may both schedule one, and the second then finds nothing to write. */
  private void scheduleWrite() {
    if (!writeScheduled) {
      writeScheduled = true;
      onLoop(this::write);
    }
  }

  private void write() {
    writeScheduled = false;
    try {
      if (ended && receiver != null) {
        outbound.discard();
      } else if (open) {
        outbound.writeTo(Objects.requireNonNull(channel));
      }
    } catch (IOException e) {
      end(TransportException.of(e));
    } catch (RuntimeException | OutOfMemoryError e) {
      LOG.error("Could not encode a message for {}", remoteAddress(), e);
      end(TransportException.of(e));
    }
  }

  private void onLoop(Runnable task) {
    try {
      home.execute(task);
    } catch (RejectedExecutionException e) {
      // The transport has shut down, which closed this connection.
      writeScheduled = false;
      outbound.discard();
    }
  }
}

package io.tidewater.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.tidewater.gateway.json.JsonInput;
import io.tidewater.protocol.access.FinishedOperation;
import io.tidewater.protocol.access.Token;
import io.tidewater.transport.Spool;
import io.tidewater.transport.SpoolFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A request with its whole body. */
public final class Request {

  private static final byte[] NO_BODY = {};

  private final HttpRequest head;
  private final boolean secure;
  private final CompletableFuture<@Nullable Void> abandoned = new CompletableFuture<>();
  private final CompletableFuture<@Nullable Void> hurried = new CompletableFuture<>();
  private final @Nullable SocketAddress from;
  private final Runnable vouch;
  private final LongSupplier replyRoomBytes;
  private final BooleanSupplier mayBeStale;
  private byte[] body = NO_BODY;
  private int length;
  private long overheadBytes;
  private @Nullable Upload upload;
  private @Nullable Spool spool;
  private volatile @Nullable AuditLine auditLine;

  Request(
      HttpRequest head,
      boolean secure,
      @Nullable SocketAddress from,
      Runnable vouch,
      LongSupplier replyRoomBytes,
      BooleanSupplier mayBeStale) {
    this.mayBeStale = mayBeStale;
    this.vouch = vouch;
    this.replyRoomBytes = replyRoomBytes;
    this.from = from;
    this.head = head;
    this.secure = secure;
  }

  public HttpRequest head() {
    return head;
  }

  public @Nullable String header(String name) {
    return head.headers().get(name);
  }

  /** Makes it an operator's request, whose line the caller must write. */
  public AuditLine beginAudit(@Nullable Token token, String action) {
    AuditLine line = new AuditLine(token, from, action);
    auditLine = line;
    return line;
  }

  /** Takes the operations that are done for it. Those of other requests are not logged. */
  public Consumer<FinishedOperation> auditor() {
    AuditLine line = auditLine;
    return line != null ? line : _ -> {};
  }

  /** Says that the caller has a valid token, so that its connection is a stranger's no more. */
  public void vouch() {
    vouch.run();
  }

  /** The caller's IP address, or nothing if that is not known. */
  public String callerHost() {
    return from instanceof InetSocketAddress at ? at.getHostString() : "";
  }

  /** Tells callers apart: by their token, or with none by their host. It may be a secret. */
  String callerKey() {
    String credentials = header("authorization");
    if (credentials == null) {
      return callerHost();
    }
    return credentials.startsWith("AWS4")
        ? credentials.split("/", 2)[0]
        : credentials.substring(credentials.lastIndexOf(' ') + 1);
  }

  /** The address by which the caller reached this server, such as {@code http://host:port}. */
  public String baseUrl() {
    return Objects.requireNonNullElse(Proxied.schemeOf(head), secure ? "https" : "http")
        + "://"
        + head.headers().get(HttpHeaderNames.HOST, "localhost");
  }

  /** Whether the next request of its connection may start before this one is answered. */
  public boolean mayBeOvertaken() {
    return length <= Exchange.LIGHT_BYTES_MAX;
  }

  /**
   * Must be called before {@link Route#answer} returns, like {@link #json}. The bytes count against
   * the request's memory for as long as its {@link Route.Kind} says.
   */
  public ByteBuffer body() {
    return ByteBuffer.wrap(wholeBody(), 0, length);
  }

  public <T> T json(Function<JsonInput, T> reader) {
    return JsonInput.read(wholeBody(), length, reader);
  }

  /** The body of a {@link Route.Kind#UPLOAD}. Reading it blocks. */
  public InputStream upload() {
    return Objects.requireNonNull(upload);
  }

  Upload startUpload() {
    upload = new Upload();
    return upload;
  }

  /** A reply that can be cut short should stay within this, or it may be refused. */
  public long replyRoomBytes() {
    return replyRoomBytes.getAsLong();
  }

  /** Runs the action if the caller hangs up before the reply is sent, at once if it has. */
  public void whenAbandoned(Runnable action) {
    var _ = abandoned.thenRun(action);
  }

  /** Runs the action if a poll must wait no longer, as the server stops; at once if that is so. */
  public void whenHurried(Runnable action) {
    var _ = hurried.thenRun(action);
  }

  public void hurry() {
    hurried.complete(null);
  }

  public boolean isAbandoned() {
    return abandoned.isDone();
  }

  /** False once its caller may have given up, and have had it carried out by another node. */
  public boolean isAwaited() {
    return !isAbandoned() && !mayBeStale.getAsBoolean();
  }

  void abandon() {
    abandoned.complete(null);
  }

  int length() {
    return length;
  }

  /** The body's memory with so much more. That follows what arrives, never the declared size. */
  int capacityWith(int moreBytes, long lengthMax) {
    long needed = (long) length + moreBytes;
    return needed <= body.length ? body.length : (int) Math.min(lengthMax, 2 * needed);
  }

  /** What the JSON takes beyond its own size, once it is read. */
  long overheadBytes() {
    return overheadBytes;
  }

  boolean isSpooled() {
    return spool != null;
  }

  /** Keeps the body in a file until it is read. If that fails, nothing has changed. */
  void moveToSpool(SpoolFile file) throws IOException {
    Spool opened = new Spool(file);
    try {
      opened.append(body, length);
    } catch (IOException e) {
      opened.close();
      throw e;
    }
    spool = opened;
    body = NO_BODY;
  }

  private byte[] wholeBody() {
    if (spool != null && body.length < length) {
      try {
        body = spool.read(length);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return body;
  }

  /** If that fails, the body is as it was. */
  void appendToSpool(ByteBuf bytes) throws IOException {
    byte[] piece = ByteBufUtil.getBytes(bytes);
    Objects.requireNonNull(spool).append(piece, piece.length);
    length += piece.length;
    overheadBytes += JsonInput.overheadOf(piece, 0, piece.length);
  }

  /** A body that is in the file comes back to memory for this. */
  void append(ByteBuf bytes, long lengthMax) throws IOException {
    int from = length;
    int capacity = capacityWith(bytes.readableBytes(), lengthMax);
    if (spool != null) {
      body = spool.read(capacity);
      leaveSpool();
    }
    length += bytes.readableBytes();
    if (capacity > body.length) {
      body = Arrays.copyOf(body, capacity);
    }
    bytes.getBytes(bytes.readerIndex(), body, from, length - from);
    overheadBytes += JsonInput.overheadOf(body, from, length);
  }

  private void leaveSpool() {
    if (spool != null) {
      spool.close();
      spool = null;
    }
  }

  void dropBody() {
    leaveSpool();
    body = NO_BODY;
    length = 0;
  }
}

package io.tidewater.gateway.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request on its way to a reply. Only its connection's event loop touches it. */
final class Exchange {
  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);

  /** Reading more JSON than this takes about a millisecond. */
  static final int LIGHT_BYTES_MAX = 256 << 10;

  /** What a page gathers, one more shard's reply, and their JSON. */
  private static final int LISTING_BYTES = 12 << 20;

  private static final int OVERDRAFT_BYTES_MAX = 3 << 20;

  /** Past any budget, so only one claim at a time gets it. */
  private static final long WHOLE_TURN = Long.MAX_VALUE / 2;

  /** What became of a piece of the body. */
  enum Appended {
    TAKEN,
    /** It must be offered again, once there is room for it. */
    NOT_YET,
    TOO_MUCH
  }

  final Request request;
  final long declaredBytes;
  final boolean expectsContinue;

  /** Null if the request was refused on sight. */
  final @Nullable Route route;

  /** Null unless the route runs while its body arrives. */
  final @Nullable Upload upload;

  private final HttpServer server;
  private final long arrivedAtNanos = System.nanoTime();
  private final BodyBudget bodies;
  private final BodyBudget.Claim bodyClaim;
  private final BodyBudget.Claim workClaim;
  private final BodyBudget.Claim hugeClaim;
  private final BodyBudget.Claim spoolClaim;
  private boolean spoolFailed;
  private boolean arrivesInPieces;
  private boolean whole;
  private boolean waitsForRoom;
  private long askedAtNanos = System.nanoTime();
  private long sendersNanos;
  private boolean keepAlive;
  private boolean begun;
  private @Nullable Response response;

  Exchange(HttpServer server, Route.Picker routes, Request request, boolean fromStranger) {
    this.server = server;
    this.request = request;
    HttpRequest head = request.head();
    boolean sound = head.decoderResult().isSuccess();
    declaredBytes =
        sound
            ? HttpUtil.getContentLength(head, HttpUtil.isTransferEncodingChunked(head) ? -1L : 0L)
            : 0;
    expectsContinue = HttpUtil.is100ContinueExpected(head);
    keepAlive = HttpUtil.isKeepAlive(head);
    Route picked = null;
    if (sound) {
      try {
        picked = routes.pick(head);
      } catch (HttpError refusal) {
        response = refusal.toResponse();
      }
    }
    route = picked;
    boolean authenticated = picked != null && picked.isAuthenticated();
    if (authenticated) {
      request.vouch();
    }
    bodies =
        fromStranger && !authenticated
            ? server.traffic.strangersBodies
            : server.traffic.bodiesOf(kind());
    bodyClaim = bodies.new Claim(isStrangers() ? null : request::callerKey);
    workClaim = server.traffic.workOf(kind()).new Claim();
    hugeClaim = server.traffic.hugeWork.new Claim(isStrangers() ? null : request::callerKey);
    spoolClaim =
        isStrangers()
            ? server.traffic.strangersSpooled.new Claim()
            : server.traffic.spooled.new Claim(request::callerKey);
    upload = kind() == Route.Kind.UPLOAD ? request.startUpload() : null;
    // Its route may answer before the body has ended.
    keepAlive &= upload == null;
  }

  /** A connection's last reply, for input that never became a request. */
  Exchange(HttpServer server, Response farewell) {
    this.server = server;
    request =
        new Request(
            new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"),
            false,
            null,
            () -> {},
            () -> 0,
            () -> false);
    declaredBytes = 0;
    expectsContinue = false;
    bodies = server.traffic.bodiesOf(Route.Kind.FIXED);
    bodyClaim = bodies.new Claim();
    workClaim = bodies.new Claim();
    hugeClaim = bodies.new Claim();
    spoolClaim = bodies.new Claim();
    route = null;
    upload = null;
    response = farewell;
  }

  /** Whether the connection may take another request after this one. */
  boolean keepsAlive() {
    return keepAlive;
  }

  void makeLast() {
    keepAlive = false;
  }

  /** Whether its head has been taken in. */
  boolean hasBegun() {
    return begun;
  }

  void begin() {
    begun = true;
  }

  /** Null until it is answered. */
  @Nullable Response response() {
    return response;
  }

  void answerWith(Response reply) {
    response = reply;
  }

  void dropResponse() {
    response = null;
  }

  private Route.Kind kind() {
    return route == null ? Route.Kind.FIXED : route.kind();
  }

  /** Small enqueues may run together: they reach the client, and so the log, in order. */
  boolean mayOverlap() {
    return kind() == Route.Kind.ENQUEUE
        && !expectsContinue
        && declaredBytes >= 0
        && declaredBytes <= LIGHT_BYTES_MAX;
  }

  boolean declaresTooMuch() {
    return upload == null && declaredBytes > HttpLimits.BODY_BYTES_MAX;
  }

  /**
   * Whether this piece of the body may be taken, or, if it is the empty last one, whether the
   * request may run. If not, {@code askAgain} runs later, on any thread.
   */
  boolean hasRoomFor(HttpContent piece, Runnable askAgain) {
    int bytes = piece.content().readableBytes();
    boolean last = piece instanceof LastHttpContent;
    if (upload != null) {
      return bytes == 0 || upload.hasRoom(askAgain);
    }
    if (bytes == 0) {
      whole = last;
      return !last || hasRoomToRun(askAgain);
    }
    if (!keepsBody()) {
      return true;
    }
    int capacity = request.capacityWith(bytes, lengthMax());
    // A large overdraft would lie in memory for as long as the request waits for its turn to run.
    boolean tooLargeToWait =
        request.length() > OVERDRAFT_BYTES_MAX && bodies.isSmallerThan(capacity) && !isStrangers();
    if (tooLargeToWait && mayBeSpooled()) {
      spool();
    }
    sendersNanos = sendersNanos();
    askedAtNanos = System.nanoTime();
    if (goesToSpool()) {
      return hasFileRoomFor(bytes, askAgain);
    }
    // Each connection may hold one read, so a small request never waits for a slow sender.
    arrivesInPieces = capacity > HttpLimits.READ_BYTES_MIN && !(last && request.length() == 0);
    // With no file to wait in, it takes its turn to run before the rest is read.
    waitsForRoom =
        tooLargeToWait
            ? !hugeClaim.growTo(WHOLE_TURN, askAgain)
            : arrivesInPieces && !bodyClaim.growTo(capacity, askAgain);
    // Anyone can hold the strangers' memory, so one that may be signed does not wait for it.
    // Nor does any body once other tokens have every spare turn, as they may all be slow.
    if (waitsForRoom && !spoolFailed && (isStrangers() || !bodies.hasSpareTurn())) {
      spool();
    }
    return goesToSpool() ? hasFileRoomFor(bytes, askAgain) : !waitsForRoom;
  }

  private boolean hasFileRoomFor(int bytes, Runnable askAgain) {
    waitsForRoom = !spoolClaim.growTo((long) request.length() + bytes, askAgain);
    return !waitsForRoom;
  }

  /** All claim in one order, which is body, turn and work, so that no two wait for each other. */
  private boolean hasRoomToRun(Runnable askAgain) {
    long bytes = workBytes();
    return (!isHuge() || hugeClaim.growTo(bytes, askAgain)) && workClaim.growTo(bytes, askAgain);
  }

  private boolean goesToSpool() {
    return request.isSpooled() && !spoolFailed;
  }

  private boolean isStrangers() {
    return bodies.equals(server.traffic.strangersBodies);
  }

  private boolean isHuge() {
    return kind() != Route.Kind.LISTING && workBytes() > server.limits.bufferBytes();
  }

  /** How long its body has taken so far, less the time for which the node kept it waiting. */
  long sendersNanos() {
    return sendersNanos + (waitsForRoom ? 0 : System.nanoTime() - askedAtNanos);
  }

  private long workBytes() {
    return kind() == Route.Kind.LISTING
        ? LISTING_BYTES
        : request.overheadBytes() + (arrivesInPieces ? 0 : request.capacityWith(0, lengthMax()));
  }

  private boolean keepsBody() {
    return kind() != Route.Kind.FIXED && kind() != Route.Kind.LISTING;
  }

  private long lengthMax() {
    return declaredBytes < 0 ? HttpLimits.BODY_BYTES_MAX : declaredBytes;
  }

  /** Whether its body is unfinished, in memory that it or others wait for. */
  boolean isInTheWay() {
    return arrivesInPieces && !whole && bodies.hasWaiters();
  }

  /** From half full, so that those who stall are gone before anyone has to wait. */
  boolean crowdsStrangersFile() {
    return isStrangers()
        && goesToSpool()
        && !whole
        && server.traffic.strangersSpooled.usedBytes() > HttpLimits.SPOOL_BYTES / 2;
  }

  boolean usedStrangersMemory() {
    return (arrivesInPieces || goesToSpool()) && isStrangers();
  }

  /** Whether its unfinished body could leave memory. A stranger's does only to grow. */
  boolean mayBeSpooled() {
    return arrivesInPieces && !whole && !spoolFailed && !isStrangers();
  }

  /**
   * Moves a slow sender's body out of memory that others wait for. It takes memory again only once
   * it is whole, and so at the node's pace.
   */
  void spoolIfInTheWay() {
    if (mayBeSpooled()
        && isInTheWay()
        && sendersNanos() >= TimeUnit.MILLISECONDS.toNanos(HttpLimits.SLOW_MILLIS)) {
      spool();
    }
  }

  private void spool() {
    try {
      if (spoolClaim.growTo(request.length(), () -> {})) {
        request.moveToSpool(server.spoolFile);
        arrivesInPieces = false;
        keepOnly(0);
        return;
      }
    } catch (IOException e) {
      giveUpSpool(e);
    }
    spoolClaim.shrinkTo(0);
  }

  private void giveUpSpool(IOException cause) {
    LOG.warn(
        "A large or slow body delays others, as it cannot go to a temporary file: {}",
        cause.toString());
    spoolFailed = true;
  }

  void dropBody() {
    boolean wasSpooled = request.isSpooled();
    request.dropBody();
    if (wasSpooled) {
      spoolClaim.shrinkTo(0);
    }
  }

  /** Gives back its memory, but for so much. */
  void keepOnly(long bytes) {
    bodyClaim.shrinkTo(0);
    workClaim.shrinkTo(bytes);
    hugeClaim.shrinkTo(0);
  }

  /** Its reply has been written, or else undone. */
  void conclude() {
    if (kind() == Route.Kind.POLL) {
      server.polls.remove(request);
    }
  }

  /** No more of its body will be read. */
  void endBody() {
    if (upload != null) {
      upload.end();
    }
  }

  /** Throws if the body so far cannot be read back from the temporary file. */
  Appended append(ByteBuf bytes) throws IOException {
    if (!keepsBody() || !bytes.isReadable()) {
      return Appended.TAKEN;
    }
    if (upload != null) {
      upload.add(bytes);
    } else if (request.length() + bytes.readableBytes() > HttpLimits.BODY_BYTES_MAX) {
      return Appended.TOO_MUCH;
    } else if (goesToSpool()) {
      return appendToSpool(bytes);
    } else {
      boolean wasSpooled = request.isSpooled();
      request.append(bytes, lengthMax());
      if (wasSpooled) {
        spoolClaim.shrinkTo(0);
      }
    }
    return Appended.TAKEN;
  }

  private Appended appendToSpool(ByteBuf bytes) {
    try {
      request.appendToSpool(bytes);
      return Appended.TAKEN;
    } catch (IOException e) {
      giveUpSpool(e);
      return Appended.NOT_YET;
    }
  }

  /** The future never fails. */
  CompletableFuture<Response> run(Executor heavyWork) {
    if (route == null) {
      return completedFuture(requireNonNull(response));
    }
    Route chosen = route;
    if (kind() == Route.Kind.LISTING) {
      return list(chosen);
    }
    if (kind() == Route.Kind.POLL && !server.polls.admit(request)) {
      dropBody();
      makeLast();
      return completedFuture(
          chosen.explain(
              new HttpError(503, "unavailable", "this node is stopping; try another node")));
    }
    CompletableFuture<Response> answer =
        request.length() > LIGHT_BYTES_MAX
            ? completedFuture(chosen).thenComposeAsync(this::answer, heavyWork)
            : answer(chosen);
    return answer.exceptionally(chosen::explain);
  }

  /** Listings take turns. Those in line behind one that got no answer would each wait as long. */
  private CompletableFuture<Response> list(Route chosen) {
    if (server.traffic.listingFailedAtNanos.get() - arrivedAtNanos
        > server.limits.patience().toNanos()) {
      return completedFuture(
          chosen.explain(
              new HttpError(
                  503, "unavailable", "the cluster did not answer the listing ahead of this one")));
    }
    return answer(chosen)
        .exceptionally(failure -> {
          Response refusal = chosen.explain(failure);
          if (refusal.status() == 503) {
            server.traffic.listingFailedAtNanos.set(System.nanoTime());
          }
          return refusal;
        });
  }

  private CompletableFuture<Response> answer(Route chosen) {
    try {
      return chosen.answer(request);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    } finally {
      dropBody();
      if (chosen.kind() == Route.Kind.POLL) {
        keepOnly(0);
      }
    }
  }
}

package io.tidewater.gateway.http;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import io.tidewater.gateway.http.Watchdog.Phase;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes one connection's requests in order, and sends their replies in the same order. */
final class Connection extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);
  private static final int OVERLAP_MAX = 128;

  /** How long a connection past the limit has to show that it is a probe. */
  private static final long PROBE_MILLIS = 2_000;

  final Watchdog watchdog;

  private final HttpServer server;
  private final Route.Picker routes;
  private final Stalls stalls;
  private final Channel channel;
  private final boolean secure;
  private final boolean surplus;
  private final ReplyWriter writer;
  private final Seat seat;

  /** Decoded input that must wait. Reading stops while there is any, so it is one read at most. */
  private final ArrayDeque<HttpObject> held = new ArrayDeque<>();

  private final ArrayDeque<Exchange> running = new ArrayDeque<>();
  private @Nullable Exchange reading;
  private @Nullable Future<?> strangersTimer;

  /** Whether its latest request's body needed the memory that strangers wait for. */
  private volatile boolean stoodInLine;

  /** Reading stops while input is held, so all the heads that are held came at about this time. */
  private long headReadAtNanos;

  private boolean watchingPace;
  private boolean ending;
  private boolean inputEnded;
  private boolean advancing;
  private volatile boolean stranger;

  Connection(
      HttpServer server,
      Route.Picker routes,
      Stalls stalls,
      LoopsInUse loops,
      Channel channel,
      boolean secure) {
    seat = new Seat(loops, channel);
    this.stalls = stalls;
    this.server = server;
    this.routes = routes;
    this.channel = channel;
    this.secure = secure;
    surplus =
        server.traffic.connections.incrementAndGet() > server.limits.connectionsNow()
            && !server.traffic.strangers.evictOne();
    stranger = routes.needsTokens();
    if (stranger && !surplus) {
      server.traffic.strangers.add(channel);
    }
    channel
        .closeFuture()
        .addListener(_ -> {
          server.traffic.connections.decrementAndGet();
          server.traffic.strangers.remove(channel);
        });
    watchdog = new Watchdog(channel, server.limits, this::timedOut);
    writer = new ReplyWriter(server, channel, watchdog::noteProgress, this::advance);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (surplus) {
      Runnable refuse =
          () -> {
            if (!ending) {
              end(tooManyConnections());
              advance();
            }
          };
      Future<?> timer = context.executor().schedule(refuse, PROBE_MILLIS, TimeUnit.MILLISECONDS);
      channel.closeFuture().addListener(_ -> timer.cancel(false));
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (ending) {
      ReferenceCountUtil.release(message);
    } else {
      if (message instanceof HttpRequest) {
        headReadAtNanos = stalls.nowNanos();
        seat.heardRequest();
      }
      held.add((HttpObject) message);
      advance();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closed();
  }

  private void closed() {
    stopReading();
    List.copyOf(running).forEach(exchange -> exchange.request.abandon());
    advance();
  }

  /** The peer may still read, so what it has sent is answered, but nothing waits on its behalf. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent || event instanceof SslCloseCompletionEvent) {
      inputEnded = true;
      List.copyOf(running).forEach(exchange -> exchange.request.abandon());
      advance();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // Only the class is logged, since a decoder's message may quote its input.
    LOG.debug("Closing the HTTP connection from {}: {}", channel.remoteAddress(), cause.getClass());
    var _ = context.close();
  }

  private void advance() {
    if (advancing || seat.isMoving()) {
      return;
    }
    advancing = true;
    try {
      do {
        takeInput();
      } while (sendReplies());
    } finally {
      advancing = false;
    }
    if (inputEnded && held.isEmpty() && reading != null) {
      reading.endBody();
    }
    if (inputEnded && held.isEmpty() && running.isEmpty() && !writer.isBackedUp()) {
      var _ = channel.close();
    }
    // Reading goes on during a long poll, which is how its caller's departure is noticed.
    // Netty's epoll transport closes a connection that is told to read again after its input ended.
    channel.config().setAutoRead(held.isEmpty() && !inputEnded);
    if (writer.isBackedUp()) {
      watchdog.enter(Phase.READER);
    } else if (reading != null && held.isEmpty()) {
      watchdog.enter(Phase.BODY);
      watchPace(reading);
    } else if (!running.isEmpty() || !held.isEmpty() || ending) {
      watchdog.enter(Phase.SERVER);
    } else {
      watchdog.enter(Phase.REQUEST);
      // Timers stay on their loop, and any thread may close a stranger.
      if (!stranger && !watchingPace && !inputEnded) {
        seat.moveIfDue(this::advance, this::closed);
      }
    }
  }

  private void takeInput() {
    while (!held.isEmpty()) {
      if (held.element() instanceof HttpRequest head && reading == null) {
        watchdog.enter(Phase.SERVER);
        reading = new Exchange(server, routes, requestOf(head), stranger);
        if (stranger) {
          watchStranger(reading);
        }
        if (surplus) {
          reading.makeLast();
        }
      }
      Exchange exchange = requireNonNull(reading);
      Throwable fault = held.element().decoderResult().cause();
      if (fault != null) {
        end(malformed(fault));
      } else if (surplus && !isProbe(exchange)) {
        end(tooManyConnections());
      } else if (exchange.declaresTooMuch()) {
        end(tooLarge());
      } else if (!mayTake(exchange)) {
        return;
      } else if (held.remove() instanceof HttpContent content) {
        take(exchange, content);
      } else {
        exchange.begin();
        if (exchange.expectsContinue) {
          writer.sendContinue();
        }
        if (exchange.upload != null) {
          run(exchange);
        }
      }
    }
  }

  private boolean isProbe(Exchange exchange) {
    return exchange.declaredBytes == 0 && routes.isProbe(exchange.request.head());
  }

  private Request requestOf(HttpRequest head) {
    Proxied.toOriginForm(head);
    long readAtNanos = headReadAtNanos;
    return new Request(
        head,
        secure,
        channel.remoteAddress(),
        this::vouch,
        server.traffic::replyRoomBytes,
        // A reset closes the channel some time before this handler is told.
        () -> !channel.isActive() || stalls.mayHaveHeldUp(readAtNanos));
  }

  /** For any thread. */
  private void vouch() {
    if (stranger) {
      stranger = false;
      server.traffic.strangers.remove(channel);
      if (stoodInLine) {
        server.traffic.strangers.noteProof();
      }
    }
  }

  /** A signature covers its body, so until the end nobody knows whether the sender has a token. */
  private void watchStranger(Exchange exchange) {
    if (exchange.declaredBytes == 0) {
      return;
    }
    Runnable check =
        () -> {
          if (stranger && exchange.equals(reading) && mustGiveWay(exchange)) {
            end(
                new HttpError(
                    503, "busy", "too many unchecked bodies are arriving; send it again"));
            advance();
          } else if (stranger && exchange.equals(reading)) {
            watchStranger(exchange);
          }
        };
    if (strangersTimer != null) {
      strangersTimer.cancel(false);
    }
    strangersTimer =
        channel.eventLoop().schedule(check, Strangers.GRACE_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** For as long as it is the sender that a body waits for. */
  private void watchPace(Exchange exchange) {
    if (watchingPace || !exchange.mayBeSpooled()) {
      return;
    }
    watchingPace = true;
    Runnable check =
        () -> {
          watchingPace = false;
          if (reading != null) {
            reading.spoolIfInTheWay();
            advance();
          }
        };
    var _ = channel.eventLoop().schedule(check, HttpLimits.SLOW_MILLIS, TimeUnit.MILLISECONDS);
  }

  private boolean mustGiveWay(Exchange exchange) {
    if (!exchange.isInTheWay() && !exchange.crowdsStrangersFile()) {
      return false;
    }
    if (exchange.sendersNanos() >= TimeUnit.MILLISECONDS.toNanos(Strangers.GRACE_MILLIS)) {
      server.traffic.strangers.noteStall();
      return true;
    }
    return (exchange.isInTheWay() || server.traffic.strangersSpooled.hasWaiters())
        && server.traffic.strangers.haveStalled();
  }

  private boolean mayTake(Exchange exchange) {
    if (exchange.hasBegun()) {
      return exchange.hasRoomFor((HttpContent) held.element(), () -> seat.execute(this::advance));
    }
    return !writer.isBackedUp()
        && (running.isEmpty()
            || (running.size() < OVERLAP_MAX
                && exchange.mayOverlap()
                && running.getLast().mayOverlap()));
  }

  private void take(Exchange exchange, HttpContent content) {
    boolean hadBytes = content.content().isReadable();
    Exchange.Appended appended;
    try {
      appended = exchange.append(content.content());
      if (appended == Exchange.Appended.NOT_YET) {
        held.addFirst(content.retain());
        return;
      }
    } catch (IOException e) {
      LOG.warn("Could not read a body back from its temporary file: {}", e.toString());
      end(new HttpError(503, "busy", "this node could not keep the body; send it again"));
      return;
    } finally {
      content.release();
    }
    if (appended == Exchange.Appended.TOO_MUCH) {
      end(tooLarge());
    } else if (content instanceof LastHttpContent && hadBytes) {
      // Only now is it known how much room the request needs to run.
      held.addFirst(LastHttpContent.EMPTY_LAST_CONTENT);
    } else if (content instanceof LastHttpContent) {
      reading = null;
      exchange.endBody();
      if (!exchange.keepsAlive()) {
        stopReading();
      }
      if (exchange.upload == null) {
        run(exchange);
      }
    }
  }

  private void run(Exchange exchange) {
    running.add(exchange);
    stoodInLine = exchange.usedStrangersMemory();
    if (inputEnded) {
      exchange.request.abandon();
    }
    var _ = exchange.run(server.heavyWork).thenAccept(response -> answered(exchange, response));
  }

  private void answered(Exchange exchange, Response response) {
    if (channel.eventLoop().inEventLoop()) {
      exchange.answerWith(response);
      advance();
    } else {
      channel.eventLoop().execute(() -> answered(exchange, response));
    }
  }

  /** Returns whether any was sent. */
  private boolean sendReplies() {
    boolean sent = false;
    while (!writer.isMidReply() && !running.isEmpty() && running.element().response() != null) {
      if (routes.isCutOff()) {
        sendCallerAway();
      }
      Exchange exchange = running.remove();
      writer.send(exchange, requireNonNull(exchange.response()));
      if (!exchange.keepsAlive()) {
        stopReading();
      }
      sent = true;
    }
    if (sent) {
      channel.flush();
    }
    return sent;
  }

  /** A balancer such as a Kubernetes Service chooses another node only for a new connection. */
  private void sendCallerAway() {
    Exchange next = running.element();
    if (requireNonNull(next.response()).status() == 503
        && Proxied.asksForNoReplyIfCutOff(next.request.head())) {
      var _ = channel.close();
    }
    if (running.getLast().keepsAlive()) {
      running.getLast().makeLast();
      stopReading();
    }
  }

  /** Answers what is running, then sends the error and closes. */
  private void end(HttpError error) {
    Route route = reading == null ? null : reading.route;
    Response farewell = route == null ? error.toResponse() : route.explain(error);
    if (reading != null && reading.upload != null && reading.hasBegun()) {
      reading.answerWith(farewell);
    } else {
      running.add(new Exchange(server, farewell));
    }
    stopReading();
  }

  private void stopReading() {
    ending = true;
    held.forEach(ReferenceCountUtil::release);
    held.clear();
    if (reading != null) {
      reading.dropBody();
      reading.keepOnly(0);
      reading.endBody();
      reading = null;
    }
  }

  private void timedOut(Phase phase) {
    if (phase == Phase.HEAD || phase == Phase.BODY) {
      end(
          new HttpError(
              408,
              "too_slow",
              "a request's head, and each "
                  + HttpLimits.PROGRESS_BYTES
                  + " bytes of its body, must arrive within "
                  + server.limits.patience().toMillis()
                  + " ms"));
      advance();
    } else {
      var _ = channel.close();
    }
  }

  private HttpError tooManyConnections() {
    return new HttpError(
        503,
        "too_many_connections",
        "this node has its limit of " + server.limits.connectionsNow() + " HTTP connections");
  }

  private static HttpError tooLarge() {
    return new HttpError(
        413,
        "too_large",
        "a request's body must be at most " + HttpLimits.BODY_BYTES_MAX + " bytes");
  }

  private static HttpError malformed(Throwable fault) {
    int status =
        fault instanceof TooLongHttpLineException
            ? 414
            : fault instanceof TooLongFrameException ? 431 : 400;
    return new HttpError(
        status, status == 400 ? "invalid" : "too_large", "malformed HTTP: " + fault.getMessage());
  }
}

package io.tidewater.bench.web;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.tidewater.bench.load.Broker;
import io.tidewater.bench.log.Records.Answer;
import io.tidewater.protocol.Standing;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A web server's processes. Each has one connection and one request at a time, and a send that
 * finds all of them busy waits for one. After a failure a process tries the next node.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures of I/O arrive as the channel's end.
final class WebProducer implements Broker.Producer {
  private static final int PROCESSES_MAX = 16;
  private static final int PROCESSES_AT_FIRST = 4;
  private static final long RETRY_MILLIS = 50;

  private final WebTier tier;
  private final EventLoop loop;
  private final Dialect dialect;
  private final String queue;
  private final List<Sender> all = new ArrayList<>();
  private final ArrayDeque<Sender> idle = new ArrayDeque<>();
  private final ArrayDeque<WebJob> waiting = new ArrayDeque<>();
  private final CompletableFuture<Boolean> connected = new CompletableFuture<>();
  private boolean aborted;

  WebProducer(WebTier tier, EventLoop loop, Dialect dialect, String queue) {
    this.tier = tier;
    this.loop = loop;
    this.dialect = dialect;
    this.queue = queue;
    loop.execute(() -> {
      while (all.size() < PROCESSES_AT_FIRST) {
        idle.push(newSender());
      }
      if (tier.keepsConnections()) {
        all.forEach(Sender::dial);
      } else {
        connected.complete(true);
      }
    });
  }

  @Override
  public CompletableFuture<?> connected() {
    return connected;
  }

  @Override
  public void send(
      String id,
      String type,
      @Nullable Standing standing,
      byte[] payload,
      long dueAtMillis,
      Consumer<Answer> answered) {
    WebJob job =
        new WebJob(queue, id, type, standing, payload, dueAtMillis, WebJob.newCall(), answered);
    loop.execute(() -> {
      if (idle.isEmpty() && all.size() == PROCESSES_MAX) {
        waiting.add(job);
      } else {
        (idle.isEmpty() ? newSender() : idle.pop()).start(job);
      }
    });
  }

  @Override
  public void abort() {
    loop.execute(() -> {
      aborted = true;
      all.forEach(Sender::hangUp);
    });
  }

  private Sender newSender() {
    all.add(new Sender());
    return all.getLast();
  }

  private final class Sender {
    private URI node = tier.nextNode();
    private @Nullable Channel channel;
    private @Nullable WebJob job;

    void start(WebJob next) {
      job = next;
      if (channel == null) {
        dial();
      } else if (channel.isActive()) {
        write(channel, next);
      }
    }

    void dial() {
      if (aborted) {
        return;
      }
      ChannelFuture dialled = tier.dial(loop, node, new Listener());
      channel = dialled.channel();
      dialled.addListener(_ -> {
        if (!dialled.isSuccess()) {
          connected.completeExceptionally(dialled.cause());
          failed(dialled.channel());
        }
      });
    }

    void hangUp() {
      Channel old = channel;
      channel = null;
      if (old != null) {
        old.close();
      }
    }

    private void write(Channel to, WebJob sent) {
      ByteBuf request = to.alloc().ioBuffer(1_024 + 5 * sent.payload().length / 4);
      dialect.write(sent, node.getRawAuthority(), request);
      to.writeAndFlush(request);
    }

    private void answered(Answer answer) {
      Objects.requireNonNull(job).answered().accept(answer);
      job = null;
      if (!tier.keepsConnections()) {
        hangUp();
      }
      if (waiting.isEmpty()) {
        idle.push(this);
      } else {
        start(waiting.remove());
      }
    }

    private void failed(Channel which) {
      if (which.equals(channel)) {
        hangUp();
        node = tier.nextNode();
        if (job != null) {
          loop.schedule(this::dial, RETRY_MILLIS, TimeUnit.MILLISECONDS);
        }
      }
    }

    private final class Listener extends SimpleChannelInboundHandler<Replies.Reply> {
      @Override
      public void channelActive(ChannelHandlerContext context) {
        connected.complete(true);
        if (job != null) {
          write(context.channel(), job);
        }
      }

      @Override
      protected void channelRead0(ChannelHandlerContext context, Replies.Reply reply) {
        if (job == null || reply.status() == 408 || reply.status() == 503) {
          failed(context.channel());
        } else {
          answered(reply.status() == 200 ? dialect.answerOf(reply.body()) : Answer.REFUSED);
        }
      }

      @Override
      public void channelInactive(ChannelHandlerContext context) {
        failed(context.channel());
      }

      @Override
      public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        failed(context.channel());
      }
    }
  }
}

package io.tidewater.log.lead;

import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;

/** The clients' requests that a leader has yet to answer, so that each gets exactly one reply. */
public final class Calls {
  private static final int SWEEP_AT_SIZE_MIN = 16;

  /** One request. */
  public final class Call {
    private final Link client;
    private final long requestId;
    private Executor beforeAnswer = Runnable::run;
    private boolean isOver;

    private Call(Link client, long requestId) {
      this.client = client;
      this.requestId = requestId;
    }

    public long id() {
      return requestId;
    }

    /** Has any reply but a refusal wait until the executor runs it. */
    public Call answeredThrough(Executor wait) {
      beforeAnswer = wait;
      return this;
    }

    public void reply(Reply reply) {
      if (reply instanceof Refusal) {
        send(reply);
      } else {
        beforeAnswer.execute(() -> send(reply));
      }
    }

    private void send(Reply reply) {
      if (!isOver) {
        isOver = true;
        client.send(reply);
      }
    }

    public void redirect() {
      reply(redirects.apply(requestId));
    }
  }

  /** With those that are over, until the next sweep. */
  private final List<Call> begun = new ArrayList<>();

  private final Function<Long, Reply> redirects;
  private int sweepAtSize = SWEEP_AT_SIZE_MIN;

  Calls(Function<Long, Reply> redirects) {
    this.redirects = redirects;
  }

  Call begin(Link client, long requestId) {
    if (begun.size() >= sweepAtSize) {
      begun.removeIf(call -> call.isOver);
      sweepAtSize = Math.max(SWEEP_AT_SIZE_MIN, 2 * begun.size());
    }
    Call call = new Call(client, requestId);
    begun.add(call);
    return call;
  }

  void giveUpAll(ObjLongConsumer<Link> heir) {
    for (Call call : begun) {
      if (!call.isOver) {
        call.isOver = true;
        heir.accept(call.client, call.requestId);
      }
    }
    begun.clear();
  }
}

package io.tidewater.log.lead;

import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Reply;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;

/** The clients' requests that a leader has yet to answer, so that each gets exactly one reply. */
final class Calls {
  /** One request. Identity tells calls apart, since a client may repeat a number. */
  final class Call {
    private final Link client;
    private final long requestId;

    private Call(Link client, long requestId) {
      this.client = client;
      this.requestId = requestId;
    }

    long id() {
      return requestId;
    }

    void reply(Reply reply) {
      if (open.remove(this)) {
        client.send(reply);
      }
    }

    void redirect() {
      reply(redirects.apply(requestId));
    }
  }

  private final Set<Call> open = new LinkedHashSet<>();
  private final Function<Long, Reply> redirects;

  Calls(Function<Long, Reply> redirects) {
    this.redirects = redirects;
  }

  Call begin(Link client, long requestId) {
    Call call = new Call(client, requestId);
    open.add(call);
    return call;
  }

  void giveUpAll(ObjLongConsumer<Link> heir) {
    open.forEach(call -> heir.accept(call.client, call.requestId));
    open.clear();
  }
}

package io.tidewater.client.core;

import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Reply;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A message on a channel that awaits its answer. */
abstract class Call extends Chain.Member<Call> {
  /** How an answer is to be expected. */
  enum Kind {
    /** At once, so that a wait casts doubt on the node. */
    PROMPT,
    /** Prompt too, and on a connection of its own while results would be ahead of it. */
    URGENT,
    /** Prompt too, but on the connection that the node may stop reading. */
    BULK,
    /** Whenever the node has something to say. */
    PATIENT,
    /** Any number of times, until the call is forgotten. */
    STREAM
  }

  final Kind kind;
  private @Nullable Channel channel;
  private long id;
  private long openedAtMillis;

  Call(Kind kind) {
    this.kind = kind;
  }

  abstract Message request(long requestId);

  abstract void answered(Reply reply);

  /** The channel ended first. */
  abstract void lost(boolean mayHaveArrived);

  /** Whether the node is to take it to a shard's leader. */
  boolean isPassedOn() {
    return false;
  }

  /** Whether it is the client's own idea, and no reason to keep a connection afterwards. */
  boolean isIncidental() {
    return false;
  }

  /** The bytes of the results and errors in its request. */
  int resultBytes() {
    return 0;
  }

  final boolean expectsPromptAnswer() {
    return kind == Kind.PROMPT || kind == Kind.URGENT || kind == Kind.BULK;
  }

  final long id() {
    return id;
  }

  final void sentOn(Channel carrier, long requestId, long nowMillis) {
    channel = carrier;
    id = requestId;
    openedAtMillis = nowMillis;
  }

  final long openedAtMillis() {
    return openedAtMillis;
  }

  /** For {@link #answered}: the node sent that reply no earlier. */
  final long replySentAtMillis() {
    return Objects.requireNonNull(channel).clock.sentAtMillis();
  }

  /** Sends more about this call on the same connection. */
  final void followUp(Message message) {
    Objects.requireNonNull(channel).send(message);
  }

  /** Stops waiting for the answer. The node may still carry the request out. */
  final void forget() {
    Objects.requireNonNull(channel).forget(this);
  }
}

package io.tidewater.gateway.sqs;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.tidewater.gateway.cluster.Audited;
import io.tidewater.gateway.cluster.Clusters;
import io.tidewater.gateway.cluster.Failures;
import io.tidewater.gateway.http.Request;
import io.tidewater.gateway.http.Response;
import io.tidewater.gateway.http.Route;
import io.tidewater.protocol.access.Token;
import io.tidewater.protocol.access.Tokens;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One SQS request: authenticates it, and hands it to its action. */
public final class SqsRoute implements Route {
  private static final String TARGET_PREFIX = "AmazonSQS.";
  private static final Set<String> OPERATORS_CHANGES =
      Set.of(
          "CreateQueue",
          "SetQueueAttributes",
          "TagQueue",
          "UntagQueue",
          "PurgeQueue",
          "DeleteQueue");
  private static final Set<String> READS_OF_SETTINGS =
      Set.of("GetQueueAttributes", "ListQueueTags");

  private final String action;
  private final Clusters clusters;
  private final KnownQueues known;

  private SqsRoute(String action, Clusters clusters, KnownQueues known) {
    this.action = action;
    this.clusters = clusters;
    this.known = known;
  }

  /** Null if the request is not for SQS. */
  public static @Nullable SqsRoute of(HttpRequest head, Clusters clusters, KnownQueues known) {
    String target = head.headers().get("x-amz-target");
    return target != null && target.startsWith(TARGET_PREFIX)
        ? new SqsRoute(target.substring(TARGET_PREFIX.length()), clusters, known)
        : null;
  }

  @Override
  public Kind kind() {
    if (action.startsWith("SendMessage")) {
      return Kind.ENQUEUE;
    }
    if (action.equals("ReceiveMessage")) {
      return Kind.POLL;
    }
    return action.startsWith("DeleteMessage") || action.startsWith("ChangeMessage")
        ? Kind.OUTCOMES
        : Kind.OTHER;
  }

  @Override
  public boolean isAuthenticated() {
    return false;
  }

  @Override
  public CompletableFuture<Response> answer(Request request) {
    if (!request.head().method().equals(HttpMethod.POST)) {
      throw SqsError.of(405, "InvalidAction", "an SQS request must be a POST");
    }
    Tokens tokens = clusters.tokens();
    Token token =
        tokens.isOpen()
            ? null
            : SignatureV4.verify(
                request.head(), request.body(), tokens, Instant.ofEpochMilli(clusters.nowMillis()));
    request.vouch();
    if (OPERATORS_CHANGES.contains(action) || READS_OF_SETTINGS.contains(action)) {
      clusters.refuseIfCutOff();
    }
    SqsCall call =
        new SqsCall(
            request,
            clusters.of(token, request),
            request.json(SqsInput::read),
            clusters::nowMillis,
            known);
    return OPERATORS_CHANGES.contains(action)
        ? Audited.answer(request.beginAudit(token, "SQS " + action), () -> answer(call))
        : answer(call);
  }

  private CompletableFuture<Response> answer(SqsCall call) {
    return switch (action) {
      case "SendMessage" -> call.single(Sending::send);
      case "SendMessageBatch" -> call.batch(Sending::send);
      case "ReceiveMessage" -> Receiving.receive(call);
      case "DeleteMessage" -> call.single(Settling::delete);
      case "DeleteMessageBatch" -> call.batch(Settling::delete);
      case "ChangeMessageVisibility" -> call.single(Settling::changeVisibility);
      case "ChangeMessageVisibilityBatch" -> call.batch(Settling::changeVisibility);
      case "CreateQueue" -> Queues.create(call);
      case "GetQueueUrl" -> Queues.url(call);
      case "ListQueues" -> Queues.list(call);
      case "GetQueueAttributes" -> Queues.attributes(call);
      case "SetQueueAttributes" -> Queues.setAttributes(call);
      case "PurgeQueue" -> Queues.purge(call);
      case "DeleteQueue" -> Deleting.delete(call);
      case "TagQueue" -> Tags.add(call);
      case "UntagQueue" -> Tags.remove(call);
      case "ListQueueTags" -> Tags.list(call);
      default -> throw SqsError.unsupported("the action " + action + " is not supported");
    };
  }

  @Override
  public Response explain(Throwable failure) {
    return (Failures.causeOf(failure) instanceof SqsError error
            ? error
            : SqsError.of(Failures.explain(failure)))
        .toResponse();
  }
}

package io.tidewater.bench.web;

import io.netty.buffer.ByteBuf;
import io.tidewater.bench.log.Records.Answer;
import io.tidewater.protocol.Standing;
import org.jspecify.annotations.Nullable;

/** {@code POST /v1/jobs}, with the headers that curl sends. */
final class HttpDialect implements Dialect {
  private final String authorization;

  HttpDialect(String secret) {
    authorization = secret.isEmpty() ? "" : "Authorization: Bearer " + secret + "\r\n";
  }

  @Override
  public void write(WebJob job, String host, ByteBuf out) {
    String fields =
        "{\"jobs\":[{\"id\":\""
            + job.id()
            + "\",\"queue\":\""
            + job.queue()
            + "\",\"type\":\""
            + job.type()
            + fieldsOf(job.standing())
            + (job.dueAtMillis() == 0 ? "\"" : "\",\"due_at_ms\":" + job.dueAtMillis());
    Dialect.request(
        "POST /v1/jobs HTTP/1.1\r\nHost: "
            + host
            + "\r\nUser-Agent: tidewater-bench\r\nAccept: */*\r\nContent-Type: application/json\r\n"
            + authorization,
        Dialect.body(fields + ",\"payload\":\"", job.payload(), "\"}]}"),
        out);
  }

  /** They follow a string, and end in one that is still open. */
  private static String fieldsOf(@Nullable Standing standing) {
    return standing == null
        ? ""
        : "\",\"priority\":\""
            + standing.priority().word()
            + (standing.tenant() == null ? "" : "\",\"tenant\":\"" + standing.tenant());
  }

  @Override
  public Answer answerOf(String reply) {
    if (reply.contains("\"status\":\"saved\"")) {
      return Answer.SAVED;
    }
    return reply.contains("\"status\":\"duplicate\"") ? Answer.DUPLICATE : Answer.REFUSED;
  }
}

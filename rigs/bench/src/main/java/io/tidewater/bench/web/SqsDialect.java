package io.tidewater.bench.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.tidewater.bench.log.Records.Answer;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** SendMessage, named and signed as by an AWS SDK. For one thread. */
final class SqsDialect implements Dialect {
  private static final String TARGET = "AmazonSQS.SendMessage";
  private static final String SIGNED = "amz-sdk-invocation-id;host;x-amz-date;x-amz-target";
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmssX", Locale.ROOT).withZone(ZoneOffset.UTC);

  private final String tokenName;
  private final String secret;
  private final MessageDigest sha256;
  private final Mac mac;
  private long keyedAtSeconds;
  private String time = "";
  private String scope = "";

  /** With an empty secret it signs nothing. */
  SqsDialect(String tokenName, String secret) {
    this.tokenName = tokenName;
    this.secret = secret;
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
      mac = Mac.getInstance("HmacSHA256");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void write(WebJob job, String host, ByteBuf out) {
    long nowMillis = System.currentTimeMillis();
    String fields =
        "{\"QueueUrl\":\"http://"
            + host
            + "/000000000000/"
            + job.queue()
            + "\",\"MessageDeduplicationId\":\""
            + job.id().substring(job.queue().length() + 1)
            + "\",\"MessageGroupId\":\""
            + job.type()
            + "\",\"DelaySeconds\":"
            + Math.max(0, Math.ceilDiv(job.dueAtMillis() - nowMillis, 1_000));
    ByteBuffer body = Dialect.body(fields + ",\"MessageBody\":\"", job.payload(), "\"}");
    Dialect.request(
        "POST / HTTP/1.1\r\nHost: "
            + host
            + "\r\nUser-Agent: tidewater-bench\r\nContent-Type: application/x-amz-json-1.0"
            + "\r\nX-Amz-Target: "
            + TARGET
            + "\r\namz-sdk-request: attempt=1\r\namz-sdk-invocation-id: "
            + job.call()
            + "\r\n"
            + (secret.isEmpty() ? "" : signature(job, host, body, nowMillis / 1_000)),
        body,
        out);
  }

  /** SQS answers a repeated ID as it does the first. */
  @Override
  public Answer answerOf(String reply) {
    return reply.contains("\"MessageId\"") ? Answer.SAVED : Answer.REFUSED;
  }

  private String signature(WebJob job, String host, ByteBuffer body, long nowSeconds) {
    if (nowSeconds != keyedAtSeconds) {
      makeKey(nowSeconds);
    }
    String request =
        String.join(
            "\n",
            "POST\n/\n",
            "amz-sdk-invocation-id:" + job.call(),
            "host:" + host,
            "x-amz-date:" + time,
            "x-amz-target:" + TARGET + "\n",
            SIGNED,
            hashOf(body.duplicate()));
    String signed =
        String.join(
            "\n",
            "AWS4-HMAC-SHA256",
            time,
            scope,
            hashOf(ByteBuffer.wrap(request.getBytes(UTF_8))));
    return "X-Amz-Date: "
        + time
        + "\r\nAuthorization: AWS4-HMAC-SHA256 Credential="
        + tokenName
        + "/"
        + scope
        + ", SignedHeaders="
        + SIGNED
        + ", Signature="
        + HexFormat.of().formatHex(mac.doFinal(signed.getBytes(UTF_8)))
        + "\r\n";
  }

  private void makeKey(long nowSeconds) {
    keyedAtSeconds = nowSeconds;
    time = TIME.format(Instant.ofEpochSecond(nowSeconds));
    List<String> steps = List.of(time.substring(0, 8), "us-east-1", "sqs", "aws4_request");
    scope = String.join("/", steps);
    try {
      mac.init(new SecretKeySpec(("AWS4" + secret).getBytes(UTF_8), mac.getAlgorithm()));
      for (String step : steps) {
        mac.init(new SecretKeySpec(mac.doFinal(step.getBytes(UTF_8)), mac.getAlgorithm()));
      }
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private String hashOf(ByteBuffer bytes) {
    sha256.update(bytes);
    return HexFormat.of().formatHex(sha256.digest());
  }
}

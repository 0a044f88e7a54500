package io.tidewater.gateway.sqs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.tidewater.gateway.http.PercentCoding;
import io.tidewater.protocol.access.Token;
import io.tidewater.protocol.access.Tokens;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;

/**
 * Checks an AWS Signature Version 4, whose access key ID is a token's name and whose key is its
 * secret.
 */
final class SignatureV4 {
  private static final Duration SKEW_MAX = Duration.ofMinutes(15);
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmssX", Locale.ROOT);
  private static final Pattern AUTHORIZATION =
      Pattern.compile(
          "AWS4-HMAC-SHA256 +Credential=(?<key>[^/,]+)/(?<scope>\\d{8}/[^/,]*/sqs/aws4_request), *"
              + "SignedHeaders=(?<headers>[^,]+), *Signature=(?<signature>[0-9a-f]{64})");

  /** Without the last, a captured request could be replayed as another action. */
  private static final List<String> MUST_BE_SIGNED = List.of("host", "x-amz-date", "x-amz-target");

  /**
   * Making one costs more than the rest of a check, and a token's requests of one second share it.
   */
  private static final ThreadLocal<@Nullable Signer> LAST_SIGNER = new ThreadLocal<>();

  private record Signer(Token token, String scope, String time, Instant signedAt, Mac mac) {
    static Signer of(Token token, String scope, String time) {
      Instant signedAt;
      try {
        signedAt = TIME.parse(time, Instant::from);
      } catch (DateTimeParseException e) {
        throw SqsError.of(400, "IncompleteSignature", "X-Amz-Date must be like 20270105T140000Z");
      }
      Mac mac = Digests.hmacSha256(("AWS4" + token.secret()).getBytes(UTF_8));
      for (String step : scope.split("/", -1)) {
        mac = Digests.hmacSha256(mac.doFinal(step.getBytes(UTF_8)));
      }
      return new Signer(token, scope, time, signedAt, mac);
    }

    boolean isFor(Token other, String otherScope, String otherTime) {
      return token.secret().equals(other.secret())
          && scope.equals(otherScope)
          && time.equals(otherTime);
    }
  }

  private SignatureV4() {}

  /** Returns the token that signed the request. */
  static Token verify(HttpRequest head, ByteBuffer body, Tokens tokens, Instant now) {
    String authorization = head.headers().get(HttpHeaderNames.AUTHORIZATION);
    if (authorization == null) {
      throw SqsError.of(403, "MissingAuthenticationToken", "the request must be signed");
    }
    Matcher parts = AUTHORIZATION.matcher(authorization);
    List<String> signed =
        parts.matches() ? List.of(parts.group("headers").split(";", -1)) : List.of();
    if (!signed.containsAll(MUST_BE_SIGNED)) {
      throw SqsError.of(
          400,
          "IncompleteSignature",
          "Authorization must be a Signature Version 4 for sqs that covers " + MUST_BE_SIGNED);
    }
    List<Token> named = tokens.byName(parts.group("key"));
    if (named.isEmpty()) {
      throw SqsError.of(
          403, "InvalidClientTokenId", "the access key ID is not the name of a token");
    }
    String time = head.headers().get("x-amz-date", "");
    String scope = parts.group("scope");
    Signer signer = signerOf(named.getFirst(), scope, time);
    if (!scope.startsWith(time.substring(0, 8))
        || Duration.between(signer.signedAt(), now).abs().compareTo(SKEW_MAX) > 0) {
      throw SqsError.of(
          403,
          "RequestExpired",
          "X-Amz-Date must be within " + SKEW_MAX.toMinutes() + " minutes of " + now);
    }
    String requestHash =
        Digests.sha256Of(
            ByteBuffer.wrap(canonicalRequest(head, signed, body).getBytes(ISO_8859_1)));
    String text = String.join("\n", "AWS4-HMAC-SHA256", time, scope, requestHash);
    byte[] given = HexFormat.of().parseHex(parts.group("signature"));
    for (Token token : named) {
      byte[] expected = signerOf(token, scope, time).mac().doFinal(text.getBytes(UTF_8));
      if (MessageDigest.isEqual(expected, given)) {
        return token;
      }
    }
    throw SqsError.of(
        403,
        "SignatureDoesNotMatch",
        "the signature is wrong; the secret key must be the token's secret, and a proxy must keep"
            + " the Host and path, which arrived as "
            + head.headers().get("host")
            + PercentCoding.pathOf(head.uri()));
  }

  private static Signer signerOf(Token token, String scope, String time) {
    Signer signer = LAST_SIGNER.get();
    if (signer == null || !signer.isFor(token, scope, time)) {
      signer = Signer.of(token, scope, time);
      LAST_SIGNER.set(signer);
    }
    return signer;
  }

  private static String canonicalRequest(HttpRequest head, List<String> signed, ByteBuffer body) {
    String path = PercentCoding.pathOf(head.uri());
    if (!path.equals(head.uri())) {
      throw SqsError.invalid("a signed request must have no query string");
    }
    StringBuilder text = new StringBuilder(head.method().name());
    // The signer encodes the path a second time, which changes only its percent signs.
    text.append('\n').append(path.replace("%", "%25")).append("\n\n");
    for (String name : signed) {
      String values = String.join(",", head.headers().getAll(name));
      text.append(name)
          .append(':')
          .append(values.contains("  ") ? values.replaceAll(" +", " ") : values)
          .append('\n');
    }
    return text.append('\n')
        .append(String.join(";", signed))
        .append('\n')
        .append(Digests.sha256Of(body))
        .toString();
  }
}

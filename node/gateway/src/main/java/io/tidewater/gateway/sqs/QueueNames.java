package io.tidewater.gateway.sqs;

import io.tidewater.gateway.http.Request;
import java.util.regex.Pattern;

/** The three ways in which SQS names a queue. */
final class QueueNames {
  static final String ACCOUNT = "000000000000";

  private static final Pattern VALID = Pattern.compile("[\\w-]{1,80}|[\\w-]{1,75}\\.fifo");

  private QueueNames() {}

  static boolean isValid(String name) {
    return VALID.matcher(name).matches();
  }

  static String check(String name) {
    if (!isValid(name)) {
      throw SqsError.invalid(
          "a queue's name must be 1 to 80 letters, digits, hyphens and underscores, or end in .fifo");
    }
    return name;
  }

  static String fromUrl(String url) {
    int end = url.endsWith("/") ? url.length() - 1 : url.length();
    return check(url.substring(url.lastIndexOf('/', end - 1) + 1, end));
  }

  static String fromArn(String arn) {
    return check(arn.substring(arn.lastIndexOf(':') + 1));
  }

  static String urlOf(String name, Request request) {
    return request.baseUrl() + "/" + ACCOUNT + "/" + name;
  }

  static String arnOf(String name) {
    return "arn:aws:sqs:us-east-1:" + ACCOUNT + ":" + name;
  }
}

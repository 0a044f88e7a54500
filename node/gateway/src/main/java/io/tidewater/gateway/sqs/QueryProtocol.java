package io.tidewater.gateway.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.gateway.http.Response;
import java.util.Map;
import java.util.regex.Pattern;

/** The refusal of SQS's older protocol. Its SDKs can show an error only if it is in XML. */
public final class QueryProtocol {
  private static final Pattern ROOT_OR_QUEUE = Pattern.compile("/|/\\d+/[^/]+/?");
  private static final Pattern ACTION = Pattern.compile("[?&]Action=");
  private static final String XML =
      """
      <?xml version="1.0"?>
      <ErrorResponse xmlns="http://queue.amazonaws.com/doc/2012-11-05/"><Error><Type>Sender</Type>\
      <Code>AWS.SimpleQueueService.UnsupportedOperation</Code>\
      <Message>Tidewater does not speak the Query protocol of SQS. Use an SDK from late 2023 or \
      later, which sends JSON and the header X-Amz-Target.</Message></Error>\
      <RequestId>00000000-0000-0000-0000-000000000000</RequestId></ErrorResponse>
      """;

  public static final Response REFUSAL =
      new Response(400, "text/xml", Map.of(), out -> out.write(XML.getBytes(UTF_8)), null);

  private QueryProtocol() {}

  /** For a request that is not in the JSON protocol. */
  public static boolean isUsedBy(String method, String path, String uri) {
    return ROOT_OR_QUEUE.matcher(path).matches()
        && (method.equals("POST") || ACTION.matcher(uri).find());
  }
}

package io.tidewater.gateway.api;

import io.tidewater.client.core.CallName;
import io.tidewater.gateway.cluster.RequestCaller;
import io.tidewater.gateway.http.HttpError;
import io.tidewater.gateway.http.Request;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A caller that numbers the steps of its removal, so that a lost reply loses no count. */
record StepCaller(Request request, CallName name) implements RequestCaller {
  private static final String HEADER = "tidewater-step";
  private static final Pattern FORM =
      Pattern.compile("(\\p{XDigit}{16}),([1-9][0-9]{0,6}),([1-9][0-9]{0,3})");

  /** Null if the request has no such numbers. */
  static @Nullable StepCaller of(Request request) {
    String text = request.header(HEADER);
    if (text == null) {
      return null;
    }
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw HttpError.invalid(HEADER + " must be 16 hex digits, a step and a try, with commas");
    }
    return new StepCaller(
        request,
        CallName.ofStep(
            Long.parseUnsignedLong(parts.group(1), 16),
            Integer.parseInt(parts.group(2)),
            Integer.parseInt(parts.group(3))));
  }

  @Override
  public boolean waits() {
    return !request.isAbandoned();
  }
}

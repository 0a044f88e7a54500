package io.tidewater.gateway.json;

/** JSON that is malformed or not what was expected. The message names the field. */
public final class BadJsonException extends IllegalArgumentException {
  public BadJsonException(String message) {
    super(message);
  }
}

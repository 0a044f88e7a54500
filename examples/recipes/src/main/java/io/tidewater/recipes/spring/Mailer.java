package io.tidewater.recipes.spring;

/** The slow work that a request should not wait for. */
public interface Mailer {
  void welcome(String address) throws Exception;
}

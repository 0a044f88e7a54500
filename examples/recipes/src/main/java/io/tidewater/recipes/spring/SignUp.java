package io.tidewater.recipes.spring;

import io.tidewater.client.JobRequest;
import io.tidewater.client.Tidewater;
import org.springframework.stereotype.Service;

/** A service that enqueues. */
@Service
public class SignUp {
  private final Tidewater tidewater;

  SignUp(Tidewater tidewater) {
    this.tidewater = tidewater;
  }

  public void register(String address) {
    tidewater.enqueue(JobRequest.of("welcome", address).queue("mail").id("welcome/" + address));
  }
}

package io.tidewater.gateway.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobFormsTest {
  @ParameterizedTest(name = "{1} bytes of {0}")
  @CsvSource({"1, 10000", "34, 10000", "-1, 10000", "97, 10000", "1, 1048576"})
  void aReplyIsCutToWhatFitsOnceEscaped(byte filler, int length) throws IOException {
    byte[] payload = new byte[length];
    Arrays.fill(payload, filler);
    var job = new Job("id", "q", "t", 1, 1, Map.of(), payload);
    List<Delivery> leased =
        Collections.nCopies(
            1_000, new Delivery(new LeaseToken(new JobKey(1, 1), 1, 1, 1), job, 1, 1));

    int fit = JobForms.countThatFit(leased, Delivery::job, Long.MAX_VALUE);

    var reply = new ByteArrayOutputStream();
    JsonObject.listing("jobs", leased.subList(0, fit), JobForms::of).writeTo(reply);
    assertThat(reply.size()).isBetween(4 << 20, 8 << 20);
    assertThat(JobForms.countThatFit(leased, Delivery::job, 0)).as("with no room").isOne();
  }
}

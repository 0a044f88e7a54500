package io.tidewater.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.Receipt;
import io.tidewater.client.Receipt.Status;
import io.tidewater.gateway.json.JobReader;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Origin;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Jobs of six tokens, in slices of three jobs. */
class JobBatchTest {
  private final List<List<String>> sent = new ArrayList<>();
  private String unanswered = "";
  private boolean outOfTime;

  @Test
  void slicesKeepTheOrderTheSerialsAndThePlacesOfInvalidJobs() {
    List<Receipt> receipts = save(8, job("4", "t"), job("4", ""));

    assertThat(sent).containsExactly(List.of("0", "1", "2"), List.of("3", "5"), List.of("6", "7"));
    assertThat(receipts).map(Receipt::id).containsExactly("0", "1", "2", "3", "4", "5", "6", "7");
    assertThat(receipts).filteredOn(each -> !each.isSaved()).map(Receipt::id).containsExactly("4");
  }

  @Test
  void anUnknownFieldInTheLastSliceRefusesAll() {
    assertThatThrownBy(() -> save(8, job("7", "t"), "{\"size\":1}"))
        .hasMessage("unknown field jobs[7].size");
    assertThat(sent).isEmpty();
  }

  @Test
  void laterSlicesPassAJobThatHadNoAnswerButNotWithItsId() {
    unanswered = "1";
    List<Receipt> receipts = save(8, job("6", "t"), job("1", "t"));

    assertThat(sent).containsExactly(List.of("0", "1", "2"), List.of("3", "4", "5"), List.of("7"));
    assertThat(receipts)
        .filteredOn(each -> each.status() == Status.UNKNOWN)
        .map(Receipt::id)
        .containsExactly("1", "1");
  }

  @Test
  void norWithItsOrderKey() {
    String json =
        "{'jobs':[{'id':'a','order_key':'k','type':'t'},{'id':'b','order_key':'k','type':'t'},{'id':'c','type':'t'}]}";
    var reader = new JobReader(JobReader.DEFAULT_QUEUE, null, Map.of());
    var body = ByteBuffer.wrap(json.replace('\'', '"').getBytes(UTF_8));
    unanswered = OrderedId.whole("k", "a");
    var batch =
        new JobBatch(
            new Slices<>(body, "jobs", reader::read, 1),
            Collections.nCopies(3, Origin.NONE),
            false,
            (jobs, _) -> completedFuture(jobs.stream().map(job -> receiptOf(job.id())).toList()),
            _ -> new CompletableFuture<>(),
            () -> false);

    assertThat(batch.save(Runnable::run).join())
        .map(Receipt::status)
        .containsExactly(Status.UNKNOWN, Status.UNKNOWN, Status.SAVED);
  }

  @Test
  void noneStartsOnceTheRequestsTimeIsOver() {
    outOfTime = true;
    assertThat(save(8, "", "")).hasSize(8).filteredOn(Receipt::isSaved).hasSize(3);
    assertThat(sent).hasSize(1);
  }

  @Test
  void anEmptyBatchHasNoResults() {
    assertThat(save(0, "", "")).isEmpty();
  }

  @Test
  void aShortLivedSenderTakesAShardsRoomOnlyForAFinalJob() {
    String json =
        "{'jobs':[{'id':'a','type':'t'},{'id':'b','type':'t'},{'id':'c','type':'t','parts':1}]}";
    var reader = new JobReader(JobReader.DEFAULT_QUEUE, null, Map.of());
    var body = ByteBuffer.wrap(json.replace('\'', '"').getBytes(UTF_8));
    List<Origin> passedOn = new ArrayList<>();
    var batch =
        new JobBatch(
            new Slices<>(body, "jobs", reader::read, Integer.MAX_VALUE),
            IntStream.of(1, 2, 3).mapToObj(i -> new Origin(7, 1, i, Origin.Doubt.NOTHING)).toList(),
            true,
            (jobs, origins) -> {
              passedOn.addAll(origins);
              return new CompletableFuture<>();
            },
            _ -> new CompletableFuture<>(),
            () -> false);

    assertThat(batch.save(Runnable::run)).isNotDone();
    assertThat(passedOn)
        .doesNotHaveDuplicates()
        .map(Origin::isOfCall)
        .containsExactly(true, true, false);
  }

  private static String job(String id, String type) {
    return "{\"id\":\"" + id + "\",\"type\":\"" + type + "\"}";
  }

  private List<Receipt> save(int jobs, String replaced, String replacement) {
    String json =
        IntStream.range(0, jobs)
            .mapToObj(i -> job(Integer.toString(i), "t"))
            .collect(Collectors.joining(",", "{\"jobs\":[", "]}"))
            .replace(replaced, replacement);
    var reader = new JobReader(JobReader.DEFAULT_QUEUE, null, Map.of());
    var slices =
        new Slices<JobReader.Item>(ByteBuffer.wrap(json.getBytes(UTF_8)), "jobs", reader::read, 18);
    List<Origin> origins =
        IntStream.range(0, jobs).mapToObj(i -> new Origin(1, 0, i, Origin.Doubt.NOTHING)).toList();
    return new JobBatch(
            slices, origins, false, this::answer, _ -> new CompletableFuture<>(), () -> outOfTime)
        .save(Runnable::run)
        .join();
  }

  private CompletableFuture<List<Receipt>> answer(List<NewJob> jobs, List<Origin> origins) {
    List<String> ids = jobs.stream().map(NewJob::id).toList();
    assertThat(origins).map(origin -> Long.toString(origin.serial())).isEqualTo(ids);
    sent.add(ids);
    return completedFuture(ids.stream().map(this::receiptOf).toList());
  }

  private Receipt receiptOf(String id) {
    return new Receipt(id, id.equals(unanswered) ? Status.UNKNOWN : Status.SAVED, "", "", "", "");
  }
}

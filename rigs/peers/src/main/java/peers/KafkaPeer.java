package peers;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** A one-partition topic per type; a producer and a share or consumer group per lane. */
final class KafkaPeer extends Peer {
  private static final Duration POLL = Duration.ofMillis(500);
  private final boolean share;
  private final Admin admin = Admin.create(config(Map.of()));
  private final Map<Integer, KafkaProducer<byte[], byte[]>> producers = new java.util.concurrent.ConcurrentHashMap<>();

  KafkaPeer(boolean share) {
    this.share = share;
  }

  private static Map<String, Object> config(Map<String, Object> extra) {
    Map<String, Object> all = new HashMap<>(extra);
    all.put("bootstrap.servers", HOST + ":19091," + HOST + ":19092," + HOST + ":19093");
    all.put("enable.metrics.push", false);
    all.put("send.buffer.bytes", -1);
    all.put("receive.buffer.bytes", -1);
    return all;
  }

  @Override
  void start() throws Exception {
    while (admin.describeCluster().nodes().get().size() < 3) Thread.sleep(200);
    // Kafka keeps finished jobs, so a fast run fits the disk only if old segments go meanwhile.
    Map<String, String> topic = new HashMap<>(Map.of("retention.bytes", System.getProperty("retain", "-1"), "max.message.bytes", "8388608"));
    if (!Boolean.getBoolean("nofsync")) topic.put("flush.messages", "1");
    for (int lane = 0; lane < LANES; lane++) {
      var replicas = Map.of(0, List.of(1 + lane % 3, 1 + (lane + 1) % 3, 1 + (lane + 2) % 3));
      admin.createTopics(queuesOf(lane).stream().map(q -> new NewTopic(q, replicas).configs(topic)).toList()).all().get();
      if (share) admin.incrementalAlterConfigs(Map.of(new ConfigResource(ConfigResource.Type.GROUP, "g" + lane),
          List.of(new AlterConfigOp(new ConfigEntry("share.auto.offset.reset", "earliest"), AlterConfigOp.OpType.SET)))).all().get();
    }
    eachLane(lane -> {
      producers.put(lane, new KafkaProducer<>(config(Map.of(
          "acks", "all", "linger.ms", Integer.getInteger("linger", 1), "batch.size", Integer.getInteger("batch", MANY ? 64 << 10 : 1_000_000),
          "max.in.flight.requests.per.connection", Integer.getInteger("inFlight", 1),
          "buffer.memory", 128L << 20, "max.request.size", 8 << 20, "max.block.ms", 120_000,
          "request.timeout.ms", Integer.getInteger("requestTimeout", 30_000))),
          new ByteArraySerializer(), new ByteArraySerializer()));
      if (!share) spawn(() -> consumeGroup(lane));
      else for (int i = 0; i < Integer.getInteger("consumers", 1); i++) spawn(() -> consumeShare(lane));
    });
  }

  private void consumeShare(int lane) {
    var consumer = new KafkaShareConsumer<>(config(Map.of("group.id", "g" + lane,
        "share.acknowledgement.mode", "explicit", "max.poll.records", 2000)),
        new ByteArrayDeserializer(), new ByteArrayDeserializer());
    consumer.setAcknowledgementCommitCallback((_, e) -> {
      if (e != null) Driver.error(e);
    });
    consumer.subscribe(queuesOf(lane));
    while (true) {
      for (var record : consumer.poll(POLL)) {
        Driver.delivered(record.value());
        consumer.acknowledge(record, AcknowledgeType.ACCEPT); // sent with the next fetch
      }
    }
  }

  private void consumeGroup(int lane) {
    var consumer = new KafkaConsumer<>(config(Map.of("group.id", "g" + lane, "auto.offset.reset", "earliest",
        "enable.auto.commit", true, "auto.commit.interval.ms", 100, "max.poll.records", 2000)),
        new ByteArrayDeserializer(), new ByteArrayDeserializer());
    consumer.subscribe(queuesOf(lane));
    while (true) {
      for (var record : consumer.poll(POLL)) Driver.delivered(record.value());
    }
  }

  @Override
  void send(int type, byte[] payload, Runnable saved) {
    producers.get(type % LANES).send(new ProducerRecord<>(queue(type), 0, null, payload), (_, e) -> {
      if (e == null) saved.run();
      else Driver.error(e);
    });
  }
}

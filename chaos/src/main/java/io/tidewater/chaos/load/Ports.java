package io.tidewater.chaos.load;

import java.util.List;
import java.util.random.RandomGenerator;

/** The ways into the cluster. Several Java clients make several senders, each with its own map. */
record Ports(List<JavaPort> javas, HttpPort http, SqsPort sqs) {
  JavaPort java(long number) {
    return javas.get((int) (number % javas.size()));
  }

  Port any(RandomGenerator random) {
    return random.nextInt(8) == 0 ? sqs : byId(random);
  }

  Port.ById byId(RandomGenerator random) {
    return random.nextInt(6) == 0 ? http : java(random.nextInt(javas.size()));
  }
}

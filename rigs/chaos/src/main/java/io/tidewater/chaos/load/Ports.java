package io.tidewater.chaos.load;

import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The ways into the cluster. Several Java clients make several senders, each with its own map.
 *
 * @param narrow has the fewest connections allowed, so with over 16 leaders nodes pass its requests
 *     on
 */
record Ports(List<JavaPort> javas, JavaPort narrow, HttpPort http, SqsPort sqs) {
  JavaPort java(long number) {
    return javas.get((int) (number % javas.size()));
  }

  Port any(RandomGenerator random) {
    return random.nextInt(8) == 0 ? sqs : byId(random);
  }

  Port.ById byId(RandomGenerator random) {
    return switch (random.nextInt(6)) {
      case 0 -> http;
      case 1 -> narrow;
      default -> java(random.nextInt(javas.size()));
    };
  }
}

package io.tidewater.control;

import io.tidewater.consensus.Consensus;
import io.tidewater.consensus.Run;
import io.tidewater.control.ControlMessage.Errand;
import io.tidewater.control.ControlMessage.Introduction;
import io.tidewater.control.ControlMessage.StillHere;
import io.tidewater.control.ControlMessage.Unwelcome;
import io.tidewater.control.ControlMessage.Update;
import io.tidewater.control.ControlMessage.WhoIsThere;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a node that has moved from a second process with the same ID, such as one started on a copy
 * of its directory. The new address is learned only if the node no longer answers at the old, to
 * this node or to its peers. Each node finds that out for itself, since a cluster whose nodes have
 * all moved has no leader to ask.
 */
final class AddressClaims {
  private static final Logger LOG = LoggerFactory.getLogger(AddressClaims.class);
  private static final long ASK_MILLIS = 200;

  /** Counted, not timed, so that a pause of this node blames nobody else. */
  private static final int ASKS = 5;

  private static final int PEERS_ASKED_MAX = 4;
  private static final long LISTED_WITHIN_MILLIS = 10_000;

  private static final class Claim {
    final String address;
    final long nonce;
    long boot;
    int asks;
    long askAtMillis = Long.MIN_VALUE;

    Claim(String address, long nonce) {
      this.address = address;
      this.nonce = nonce;
    }
  }

  private final Platform platform;
  private final AddressBook book;
  private final MapCache cache;
  private final Consensus consensus;
  private final Map<Integer, Claim> claims = new TreeMap<>();

  /** When each address was learned that the map has yet to list. */
  private final Map<Integer, Long> learnedAtMillis = new TreeMap<>();

  AddressClaims(Platform platform, AddressBook book, MapCache cache, Consensus consensus) {
    this.consensus = consensus;
    this.platform = platform;
    this.book = book;
    this.cache = cache;
  }

  void receive(int node, Introduction introduction) {
    String address = introduction.address();
    ClusterMap.Member listed = cache.topology().member(node);
    if (node == platform.self()) {
      turnAway(node, address, introduction.boot(), book.ownAddress(), consensus.ownRun());
    } else if (listed != null && listed.address().equals(address)) {
      book.learn(node, address);
    } else if (!address.equals(book.addressOf(node))) {
      Claim claim =
          claims.computeIfAbsent(node, _ -> new Claim(address, platform.random().nextLong()));
      if (claim.address.equals(address) && introduction.boot() != 0) {
        claim.boot = introduction.boot();
      }
    }
  }

  /** What a peer has found is checked like a node's own claim. */
  void receive(Update update) {
    if (update.moved() != null) {
      update
          .moved()
          .forEach((node, address) -> {
            if (node != platform.self()) {
              receive(node, new Introduction(address, 0));
            }
          });
    }
  }

  void receive(WhoIsThere question) {
    Errand errand = question.errand();
    if (errand != null && errand.about() != platform.self()) {
      send(errand.about(), new WhoIsThere(question.nonce(), book.ownAddress(), errand));
    } else {
      send(
          book.aliasOf(question.replyTo()),
          new StillHere(question.nonce(), book.ownAddress(), errand, consensus.ownRun()));
    }
  }

  void receive(int from, StillHere answer) {
    Errand errand = answer.errand();
    if (errand != null && errand.asker() != platform.self()) {
      send(errand.asker(), answer);
      return;
    }
    int node = errand == null ? from : errand.about();
    Claim claim = claims.get(node);
    if (claim == null || claim.nonce != answer.nonce()) {
      return;
    }
    if (!claim.address.equals(answer.address())) {
      claims.remove(node);
      turnAway(node, claim.address, claim.boot, answer.address(), answer.run());
    } else if (errand == null) {
      // The old address and the new are two names for one process.
      claims.remove(node);
      learn(node, claim.address);
    }
  }

  void tick() {
    claims.entrySet().removeIf(each -> pursue(each.getKey(), each.getValue()));
    learnedAtMillis.entrySet().removeIf(each -> review(each.getKey(), each.getValue()));
  }

  /** Returns whether the claim has been granted. */
  private boolean pursue(int node, Claim claim) {
    if (now() < claim.askAtMillis) {
      return false;
    }
    if (claim.asks++ == ASKS || claim.address.equals(book.addressOf(node))) {
      learn(node, claim.address);
      return true;
    }
    claim.askAtMillis = now() + ASK_MILLIS;
    // It may be a process that was replaced while it was frozen or cut off.
    platform.network().send(book.aliasOf(claim.address), consensus.wordOfLatestRun(node));
    // That confirms its map, so that it can make its claim to all the others meanwhile.
    if (claim.boot != 0) {
      send(book.aliasOf(claim.address), new Introduction(book.ownAddress(), 0));
    }
    send(node, new WhoIsThere(claim.nonce, book.ownAddress(), null));
    var throughPeer =
        new WhoIsThere(claim.nonce, book.ownAddress(), new Errand(platform.self(), node));
    peersOf(node).forEach(peer -> send(peer, throughPeer));
    return false;
  }

  /** Some third nodes that share a group with that one, and so would notice it. */
  private List<Integer> peersOf(int node) {
    return Stream.concat(
            cache.map().groups().stream()
                .filter(group -> group.replicas().contains(node))
                .flatMap(group -> group.replicas().stream()),
            cache.map().controlNodes().stream())
        .filter(peer -> peer != node && peer != platform.self())
        .distinct()
        .limit(PEERS_ASKED_MAX)
        .toList();
  }

  /** The real node may merely have been cut off from this one. Returns whether that is settled. */
  private boolean review(int node, long sinceMillis) {
    ClusterMap.Member listed = cache.topology().member(node);
    if (listed == null || listed.address().equals(book.addressOf(node))) {
      return true;
    }
    if (book.isMapConfirmed()
        && now() - sinceMillis >= LISTED_WITHIN_MILLIS
        && platform.network().isBroken(node)) {
      book.learn(node, listed.address());
    }
    return false;
  }

  private void learn(int node, String address) {
    if (!Objects.equals(address, book.addressOf(node))) {
      LOG.info("Node {} has moved to {}", node, address);
      book.meet(node, address);
      learnedAtMillis.put(node, now());
    }
  }

  private void turnAway(
      int node, String address, long boot, String ownersAddress, @Nullable Run owner) {
    if (boot != 0) {
      String reason = AddressBook.idInUse(node, ownersAddress);
      ClusterMap.Member listed = cache.topology().member(node);
      boolean isListed = listed != null && listed.address().equals(ownersAddress);
      send(
          book.aliasOf(address),
          new Unwelcome(boot, reason, isListed ? cache.version() : null, owner));
    }
  }

  private void send(int node, ControlMessage message) {
    platform.network().send(node, message);
  }

  private long now() {
    return platform.clock().monotonicMillis();
  }
}

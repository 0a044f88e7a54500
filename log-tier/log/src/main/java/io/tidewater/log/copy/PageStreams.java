package io.tidewater.log.copy;

import io.tidewater.log.copy.LogMessage.Page;
import io.tidewater.log.copy.LogMessage.PageRequest;
import io.tidewater.platform.Network;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Sends a far replica the pages that it will ask for next, so that the link stays full. Its request
 * for a page that is on its way then only makes room for another.
 */
public final class PageStreams {
  static final int WINDOW_MAX = 4;

  private final class Stream {
    final int node;

    /** Where each page starts that is on its way, and then the one that is not yet. */
    final ArrayDeque<Long> starts = new ArrayDeque<>();

    PageRequest request;
    boolean reading;
    boolean ended;

    Stream(int node, PageRequest request) {
      this.node = node;
      this.request = request;
      starts.add(request.from());
    }

    /** A request for the same page as before tells of a loss. */
    boolean goesOnWith(PageRequest next) {
      return next.id() == request.id()
          && next.wantJobs() == request.wantJobs()
          && next.from() > request.from()
          && starts.contains(next.from());
    }

    void fill() {
      int window = Math.min(WINDOW_MAX, Objects.requireNonNullElse(request.window(), 1));
      if (!reading && !ended && starts.size() <= window) {
        reading = true;
        source.serve(request.startingAt(starts.getLast()), pageBytes, this::send);
      }
    }

    void send(Page page) {
      network.send(node, page);
      reading = false;
      ended = page.ending() != null || page.to() == page.from();
      starts.add(page.to());
      fill();
    }
  }

  private final PageSource source;
  private final int pageBytes;
  private final Network network;
  private final Map<Integer, Stream> byNode = new HashMap<>();

  public PageStreams(PageSource source, int pageBytes, Network network) {
    this.source = source;
    this.pageBytes = pageBytes;
    this.network = network;
  }

  public void serve(int node, PageRequest request) {
    Stream stream = byNode.get(node);
    if (stream != null && stream.goesOnWith(request)) {
      stream.request = request;
      stream.starts.removeIf(start -> start < request.from());
    } else {
      stream = new Stream(node, request);
      byNode.put(node, stream);
    }
    stream.fill();
  }
}

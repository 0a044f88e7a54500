package io.tidewater.bench.report;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A line chart over a run's time, as inline SVG. Lines break where a value is not finite. */
record Plot(String title, double[] seconds, Map<String, double[]> lines, boolean logarithmic) {
  private static final List<String> COLOURS =
      List.of(
          "#2f7ed8", "#e8710a", "#1a9e6c", "#c2409a", "#8a63d2", "#a68b00", "#d64545", "#6b7f8e");
  private static final int LEFT = 68;
  private static final int RIGHT = 545;
  private static final int TOP = 10;
  private static final int BOTTOM = 200;

  /** Maps values from {@code low} to {@code high}, marked every {@code step}, onto pixels. */
  private record Axis(double low, double high, double step, int fromPixel, int toPixel) {
    static Axis linear(double max, int fromPixel, int toPixel) {
      double rough = (max > 0 ? max : 1) / 5;
      double power = Math.pow(10, Math.floor(Math.log10(rough)));
      double step =
          power * (rough <= power ? 1 : rough <= 2 * power ? 2 : rough <= 5 * power ? 5 : 10);
      return new Axis(0, step * Math.max(1, Math.ceil(max / step)), step, fromPixel, toPixel);
    }

    long pixel(double value) {
      double share = (Math.max(low, value) - low) / (high - low);
      return Math.round(fromPixel + share * (toPixel - fromPixel));
    }

    double[] marks() {
      return IntStream.rangeClosed(0, (int) Math.round((high - low) / step))
          .mapToDouble(mark -> low + mark * step)
          .toArray();
    }
  }

  boolean hasValues() {
    return lines.values().stream().flatMapToDouble(Arrays::stream).anyMatch(Double::isFinite);
  }

  String toHtml(double endSeconds) {
    double max =
        lines.values().stream()
            .flatMapToDouble(Arrays::stream)
            .filter(Double::isFinite)
            .max()
            .orElse(1);
    Axis y =
        logarithmic
            ? new Axis(-1, Math.max(1, Math.ceil(Math.log10(max))), 1, BOTTOM, TOP)
            : Axis.linear(max, BOTTOM, TOP);
    Axis x = Axis.linear(endSeconds, LEFT, RIGHT);
    StringBuilder legend = new StringBuilder();
    StringBuilder svg = new StringBuilder();
    for (double mark : y.marks()) {
      String label = Figures.number(logarithmic ? Math.pow(10, mark) : mark);
      long at = y.pixel(mark);
      svg.append("<line x1='%s' x2='%s' y1='%s' y2='%s'/>".formatted(LEFT, RIGHT, at, at));
      svg.append(
          "<text x='%s' y='%s' text-anchor='end'>%s</text>".formatted(LEFT - 6, at + 4, label));
    }
    for (double mark : x.marks()) {
      svg.append(
          "<text x='%s' y='%s' text-anchor='middle'>%s s</text>"
              .formatted(x.pixel(mark), BOTTOM + 18, Figures.number(mark)));
    }
    int count = 0;
    for (Map.Entry<String, double[]> line : lines.entrySet()) {
      String colour = COLOURS.get(count++ % COLOURS.size());
      legend.append(
          "<span style='color:%s'>&#9632; %s</span> "
              .formatted(colour, HtmlReport.escape(line.getKey())));
      svg.append("<path stroke='%s' d='%s'/>".formatted(colour, path(line.getValue(), x, y)));
    }
    return """
    <figure><figcaption><b>%1$s</b>%2$s</figcaption>
    <svg viewBox='0 0 570 225' role='img' aria-label='%1$s'>%3$s</svg></figure>
    """
        .formatted(title, legend, svg);
  }

  private String path(double[] values, Axis x, Axis y) {
    StringBuilder path = new StringBuilder();
    for (int i = 0; i < values.length; i++) {
      if (Double.isFinite(values[i])) {
        boolean joined = i > 0 && Double.isFinite(values[i - 1]);
        path.append(joined ? 'L' : 'M').append(x.pixel(seconds[i])).append(' ');
        path.append(y.pixel(logarithmic ? Math.log10(values[i]) : values[i]));
        path.append(joined ? "" : "h0");
      }
    }
    return path.toString();
  }
}

package org.bilbrook.checker.report;

import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** A figure with a title, an inline SVG plot, a legend and a caption. */
final class Chart {
  // Colours that stay distinct under the common colour vision deficiencies.
  static final String BLUE = "#0072b2";
  static final String ORANGE = "#e69f00";
  static final String RED = "#d55e00";
  static final String GREY = "#9aa5b1";

  private static final double LEFT = 50;
  private static final double RIGHT = 338;
  private static final double TOP = 14;
  private static final double BOTTOM = 170;

  /** A data range wider than this ratio gets a logarithmic axis, if the chart allows one. */
  private static final double MAX_LINEAR_RATIO = 30;

  /** A y of NaN is missing, and an infinite y is drawn at the top edge. */
  record Point(double x, double y) {}

  private record Series(String name, String color, boolean isLine, List<Point> points) {}

  private record Band(double start, double end, String label, String description) {}

  private final String title;
  private final String caption;
  private final String xLabel;
  private final String yLabel;
  private final List<Series> seriesList = new ArrayList<>();
  private final List<Band> bands = new ArrayList<>();
  private final DoubleSummaryStatistics xRange = new DoubleSummaryStatistics();
  private final DoubleSummaryStatistics yRange = new DoubleSummaryStatistics();
  private boolean isMagnitude;
  private double referenceSlope = Double.NaN;
  private double referenceIntercept;

  Chart(String title, String caption, String xLabel, String yLabel) {
    this.title = title;
    this.caption = caption;
    this.xLabel = xLabel;
    this.yLabel = yLabel;
  }

  static <T> List<Point> toPoints(List<T> items, ToDoubleFunction<T> x, ToDoubleFunction<T> y) {
    return items.stream()
        .map(item -> new Point(x.applyAsDouble(item), y.applyAsDouble(item)))
        .toList();
  }

  Chart addLine(String name, String color, List<Point> points) {
    return addSeries(new Series(name, color, true, points));
  }

  Chart addDots(String name, String color, List<Point> points) {
    return addSeries(new Series(name, color, false, points));
  }

  /** Shades an interval of the x axis. */
  Chart addBand(double start, double end, String label, String description) {
    bands.add(new Band(start, end, label, description));
    return this;
  }

  /** Draws the dashed line {@code y = slope * x + intercept}, on which ideal points lie. */
  Chart setReference(double slope, double intercept) {
    referenceSlope = slope;
    referenceIntercept = intercept;
    return this;
  }

  /** Starts the y axis at zero, or makes it logarithmic if the values are far apart. */
  Chart setMagnitudeAxis() {
    isMagnitude = true;
    return this;
  }

  /** Renders nothing if there is no point. */
  void renderChart(Html html) {
    if (yRange.getCount() == 0) {
      return;
    }
    Axis x = Axis.createLinear(xRange);
    Axis y = createYAxis(x);
    html.append("<figure><h3>%s</h3>", title);
    html.append("<svg viewBox='0 0 350 204' role='img' aria-label='%s'>", title);
    renderAxes(html, x, y);
    for (Band band : bands) {
      double left = toX(x, band.start);
      html.append(
          "<rect class='band' x='%.1f' y='%.0f' width='%.1f'"
              + " height='%.0f'><title>%s</title></rect>",
          left, TOP, Math.max(2, toX(x, band.end) - left), BOTTOM - TOP, band.description);
      html.append("<text x='%.1f' y='%.0f'>%s</text>", left, TOP - 3, band.label);
    }
    if (!Double.isNaN(referenceSlope)) {
      html.append(
          "<path class='reference' d='M%.0f %.1fL%.0f %.1f'/>",
          LEFT, toY(y, getReferenceY(x.min())), RIGHT, toY(y, getReferenceY(x.max())));
    }
    seriesList.forEach(series -> renderSeries(html, series, x, y));
    html.append("</svg><div class='legend'>");
    for (Series series : seriesList) {
      html.append("<span><i style='background:%s'></i>%s</span> ", series.color, series.name);
    }
    html.append("</div><p>%s</p></figure>\n", caption);
  }

  private Chart addSeries(Series series) {
    if (!series.points.isEmpty()) {
      seriesList.add(series);
    }
    for (Point point : series.points) {
      xRange.accept(point.x);
      if (Double.isFinite(point.y)) {
        yRange.accept(point.y);
      }
    }
    return this;
  }

  private Axis createYAxis(Axis x) {
    if (isMagnitude) {
      if (yRange.getMin() > 0 && yRange.getMax() > MAX_LINEAR_RATIO * yRange.getMin()) {
        return Axis.createLogarithmic(yRange);
      }
      yRange.accept(0);
    }
    if (!Double.isNaN(referenceSlope)) {
      yRange.accept(getReferenceY(x.min()));
      yRange.accept(getReferenceY(x.max()));
    }
    return Axis.createLinear(yRange);
  }

  private void renderAxes(Html html, Axis x, Axis y) {
    for (double tick : y.ticks()) {
      html.append("<path class='grid' d='M%.0f %.1fH%.0f'/>", LEFT, toY(y, tick), RIGHT);
      html.append(
          "<text x='%.0f' y='%.1f' text-anchor='end'>%s</text>",
          LEFT - 5, toY(y, tick) + 4, Axis.formatValue(tick));
    }
    for (double tick : x.ticks()) {
      html.append(
          "<text x='%.1f' y='%.0f' text-anchor='middle'>%s</text>",
          toX(x, tick), BOTTOM + 15, Axis.formatValue(tick));
    }
    html.append(
        "<text x='%.0f' y='%.0f' text-anchor='middle'>%s</text>",
        (LEFT + RIGHT) / 2, BOTTOM + 30, xLabel);
    html.append(
        "<text transform='translate(10 %.0f) rotate(-90)' text-anchor='middle'>%s</text>",
        (TOP + BOTTOM) / 2, yLabel);
  }

  private static void renderSeries(Html html, Series series, Axis x, Axis y) {
    if (series.isLine) {
      html.append(
          "<path fill='none' stroke-width='1.8' stroke-linecap='round' stroke='%s' d='",
          series.color);
      boolean isConnected = false;
      for (Point point : series.points) {
        if (Double.isFinite(point.y)) {
          html.append("%s%.1f %.1fh0", isConnected ? "L" : "M", toX(x, point.x), toY(y, point.y));
        }
        isConnected = Double.isFinite(point.y);
      }
      html.append("'/>");
    }
    double radius = series.points.size() > 100 ? 2.2 : 3;
    for (Point point : series.points) {
      if (Double.isInfinite(point.y)) {
        html.append("<path fill='%s' d='M%.1f %.0fl4 7h-8z'/>", series.color, toX(x, point.x), TOP);
      } else if (!series.isLine) {
        html.append(
            "<circle cx='%.1f' cy='%.1f' r='%.1f' fill='%s'/>",
            toX(x, point.x), toY(y, point.y), radius, series.color);
      }
    }
  }

  private double getReferenceY(double x) {
    return referenceSlope * x + referenceIntercept;
  }

  private static double toX(Axis axis, double value) {
    return LEFT + (RIGHT - LEFT) * axis.toFraction(value);
  }

  private static double toY(Axis axis, double value) {
    return BOTTOM - (BOTTOM - TOP) * axis.toFraction(value);
  }
}

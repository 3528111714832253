package com.dinvale.modelpool.bench.report;

import static com.dinvale.modelpool.bench.report.TextSummary.formatNumber;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Panels of time series above one another on a common time axis, as an SVG document with the run's events marked. */
final class SvgPlot {
    private static final List<String> COLORS =
            List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9");
    static final int MAX_LINES = COLORS.size();
    private static final int WIDTH = 920;
    private static final int LEFT = 56;
    private static final int PLOT_WIDTH = 848;
    private static final int PLOT_HEIGHT = 110;
    private static final int PANEL_HEIGHT = 164;
    private static final int LABEL_HEIGHT = 14;
    private static final int MAX_EVENT_LABELS = 8;
    private static final int CHARACTER_WIDTH = 7;

    private final double durationS;
    private final List<Marker> markers = new ArrayList<>();
    private final StringBuilder body = new StringBuilder();
    private int top;

    record Point(double atS, double value) {}

    record Line(String name, List<Point> points) {
        /** Places each value in the middle of its second. */
        static Line createBySecond(String name, List<? extends Number> values) {
            return new Line(
                    name,
                    IntStream.range(0, values.size())
                            .mapToObj(second ->
                                    new Point(second + 0.5, values.get(second).doubleValue()))
                            .toList());
        }
    }

    private record Marker(double atS, double untilS, String label, String color) {}

    SvgPlot(Report report, String title) {
        durationS = report.run().scenario().durationS();
        report.faults()
                .forEach(fault -> markers.add(new Marker(
                        fault.atS(),
                        Objects.requireNonNullElse(fault.untilS(), fault.atS()),
                        fault.action() + " " + fault.nodes().size() + " " + fault.role()
                                + (fault.nodes().size() > 1 ? "s" : ""),
                        "#b00020")));
        report.changes().stream()
                .filter(change -> change.atS() >= 0)
                .forEach(
                        change -> markers.add(new Marker(change.atS(), change.atS(), change.description(), "#555555")));
        markers.sort(Comparator.comparingDouble(Marker::atS));
        addText(LEFT, 20, title, "font-size='14' font-weight='bold'");
        top = 28;
        for (Marker marker : markers.size() <= MAX_EVENT_LABELS ? markers : List.<Marker>of()) {
            top += LABEL_HEIGHT;
            boolean flipped = marker.atS > 0.7 * durationS;
            addText(
                    convertTime(marker.atS),
                    top,
                    flipped ? marker.label + " |" : "| " + marker.label,
                    "fill='" + marker.color + (flipped ? "' text-anchor='end' dx='2'" : "' dx='-2'"));
        }
    }

    static String escapeText(String text) {
        return text.replace("&", "&amp;")
                .replace("<", "&lt;")
                .replace(">", "&gt;")
                .replace("'", "&#39;")
                .replace("\"", "&quot;")
                .replaceAll("[\\x00-\\x08\\x0b-\\x1f]", " ");
    }

    private double convertTime(double atS) {
        return LEFT + PLOT_WIDTH * Math.clamp(atS / durationS, 0, 1);
    }

    private static String formatCoordinate(double value) {
        return Double.toString(Math.rint(10 * value) / 10);
    }

    private void addText(double x, double y, String text, String attributes) {
        body.append("<text x='")
                .append(formatCoordinate(x))
                .append("' y='")
                .append(formatCoordinate(y))
                .append("' ")
                .append(attributes)
                .append('>')
                .append(escapeText(text))
                .append("</text>\n");
    }

    private void addSegment(double x1, double y1, double x2, double y2, String attributes) {
        body.append(String.format(Locale.ROOT, "<path d='M%.1f %.1fL%.1f %.1f' %s/>%n", x1, y1, x2, y2, attributes));
    }

    /** Returns 1, 2 or 5 times a power of ten that divides {@code range} into at most {@code count} steps. */
    private static double chooseStep(double range, int count) {
        double power = Math.pow(10, Math.floor(Math.log10(range / count)));
        return DoubleStream.of(1, 2, 5, 10)
                .map(factor -> factor * power)
                .filter(step -> step * count >= range)
                .findFirst()
                .orElse(10 * power);
    }

    /** Adds a panel. An infinite value is a cross at its top; {@code limit}, if above 0, is a dashed line. */
    void addPanel(String title, List<Line> lines, double limit) {
        double largest = Math.max(
                limit,
                lines.stream()
                        .flatMap(line -> line.points.stream())
                        .mapToDouble(Point::value)
                        .filter(Double::isFinite)
                        .max()
                        .orElse(0));
        double step = chooseStep(largest > 0 ? largest : 4, 4);
        int stepCount = Math.max(1, (int) Math.ceil(largest / step));
        double pixelsPerUnit = PLOT_HEIGHT / (stepCount * step);
        int plotTop = top + 32;
        int bottom = plotTop + PLOT_HEIGHT;
        addText(LEFT, top + 22, title, "font-weight='bold'");
        for (int index = 0; index <= stepCount; index++) {
            double y = bottom - index * step * pixelsPerUnit;
            addSegment(LEFT, y, LEFT + PLOT_WIDTH, y, "stroke='#e2e2e2'");
            addText(LEFT - 6, y + 4, formatNumber(index * step), "text-anchor='end' fill='#555'");
        }
        double timeStep = chooseStep(durationS, 12);
        for (int index = 0; index * timeStep <= durationS; index++) {
            addText(
                    convertTime(index * timeStep),
                    bottom + 14,
                    formatNumber(index * timeStep) + " s",
                    "text-anchor='middle' fill='#555'");
        }
        for (Marker marker : markers) {
            body.append(String.format(
                    Locale.ROOT,
                    "<rect x='%.1f' y='%d' width='%.1f' height='%d' fill='%s' opacity='0.04'><title>%s</title></rect>%n",
                    convertTime(marker.atS),
                    plotTop,
                    Math.max(3, convertTime(marker.untilS) - convertTime(marker.atS)),
                    PLOT_HEIGHT,
                    marker.color,
                    escapeText(marker.label)));
            addSegment(
                    convertTime(marker.atS),
                    plotTop,
                    convertTime(marker.atS),
                    bottom,
                    "stroke='" + marker.color + "' opacity='0.5'");
        }
        if (limit > 0) {
            addSegment(
                    LEFT,
                    bottom - limit * pixelsPerUnit,
                    LEFT + PLOT_WIDTH,
                    bottom - limit * pixelsPerUnit,
                    "stroke='#333' stroke-dasharray='5 4'");
        }
        List<Line> shown = lines.subList(0, Math.min(lines.size(), MAX_LINES));
        double legendX = LEFT
                + PLOT_WIDTH
                - shown.stream()
                        .mapToInt(line -> (line.name.length() + 3) * CHARACTER_WIDTH)
                        .sum();
        for (int index = 0; index < shown.size(); index++) {
            addText(legendX, top + 22, "\u25a0 " + shown.get(index).name, "fill='" + COLORS.get(index) + "'");
            legendX += (shown.get(index).name.length() + 3) * CHARACTER_WIDTH;
            addLine(shown.get(index), COLORS.get(index), bottom, pixelsPerUnit);
        }
        top += PANEL_HEIGHT;
    }

    private void addLine(Line line, String color, int bottom, double pixelsPerUnit) {
        StringBuilder path = new StringBuilder();
        boolean connected = false;
        for (Point point : line.points) {
            String x = formatCoordinate(convertTime(point.atS));
            if (Double.isFinite(point.value)) {
                path.append(connected ? 'L' : 'M')
                        .append(x)
                        .append(' ')
                        .append(formatCoordinate(bottom - point.value * pixelsPerUnit))
                        .append(connected ? "" : "h0");
            } else {
                path.append('M')
                        .append(x)
                        .append(' ')
                        .append(bottom - PLOT_HEIGHT)
                        .append("m-2 -2l4 4m0 -4l-4 4");
            }
            connected = Double.isFinite(point.value);
        }
        body.append("<path fill='none' stroke-width='1.6' stroke-linecap='round' stroke-linejoin='round' stroke='")
                .append(color)
                .append("' d='")
                .append(path)
                .append("'/>\n");
    }

    String formatDocument() {
        return "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 " + WIDTH + " " + (top + 4)
                + "' font-family='Helvetica, Arial, sans-serif' font-size='12'>\n<rect width='100%' height='100%' fill='white'/>\n"
                + body + "</svg>\n";
    }
}

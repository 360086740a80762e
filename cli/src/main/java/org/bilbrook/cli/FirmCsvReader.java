package org.bilbrook.cli;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bilbrook.protocol.Limits;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmLimits;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.admin.FirmSpec;
import org.jspecify.annotations.Nullable;

/** Reads firms from a table that a spreadsheet saved with commas, semicolons or tabs. */
final class FirmCsvReader {
  static final String DEFAULT_ROLES = "gateway,participant";

  private static final List<String> COLUMNS =
      List.of(
          "name",
          "zone",
          "roles",
          "gateways",
          "rate",
          "pinned_delay",
          "max_uplink_delay",
          "cancel_on_disconnect");

  /**
   * The header is the first line with a cell "name"; any lines above it must be a title. The groups
   * are the separators beside that cell.
   */
  private static final Pattern HEADER_LINE =
      Pattern.compile("(?im)^(?:.*?([,;\t]))?[\\h\"]*?name[\\h\"]*?(?:([,;\t]).*)?$");

  private static final Pattern QUOTED_CELL = Pattern.compile("\"([^\"]*)\"");

  private final List<String> ignoredColumns;
  private final List<String> columns = new ArrayList<>();
  private final List<FirmSpec> firms = new ArrayList<>();
  private final Map<String, Integer> lineNumbersByName = new HashMap<>();
  private final Map<String, String> zonesByKey = new HashMap<>();

  private FirmCsvReader(List<String> ignoredColumns) {
    this.ignoredColumns = ignoredColumns.stream().map(FirmCsvReader::normalizeColumn).toList();
  }

  /**
   * Returns the firms of {@code text} in row order.
   *
   * @throws IllegalArgumentException with the line number, if any row is invalid
   */
  static List<FirmSpec> readFirms(String text, List<String> ignoredColumns) throws IOException {
    String content = text.replaceFirst("^\uFEFF", "");
    Matcher header = HEADER_LINE.matcher(content);
    if (!header.find()) {
      throw new IllegalArgumentException(
          "expected a header with the column \"name\", separated by commas, semicolons or tabs");
    }
    String separator =
        requireNonNullElse(header.group(1), requireNonNullElse(header.group(2), ","));
    var reader = new FirmCsvReader(ignoredColumns);
    try (CsvParser parser = new CsvFactory().createParser(content.substring(header.start()))) {
      parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(separator.charAt(0)));
      parser.enable(CsvParser.Feature.TRIM_SPACES);
      reader.readRows(parser, (int) content.substring(0, header.start()).lines().count());
    }
    reader.checkTitle(content.substring(0, header.start()).lines().toList(), separator);
    if (reader.firms.isEmpty()) {
      throw new IllegalArgumentException("no firm follows the header");
    }
    long gatewayCount = reader.firms.stream().mapToLong(FirmSpec::gatewayCount).sum();
    if (gatewayCount > Limits.MAX_GATEWAY_COUNT) {
      throw new IllegalArgumentException(
          "the firms have %d gateways, but a cluster has at most %d"
              .formatted(gatewayCount, Limits.MAX_GATEWAY_COUNT));
    }
    return reader.firms;
  }

  /**
   * Throws {@link IllegalArgumentException} if a name or zone of {@code specs} is another spelling
   * of one of {@code existingFirms}.
   */
  static void checkSpellings(List<FirmSpec> specs, List<Firm> existingFirms) {
    Map<String, String> namesByKey = new HashMap<>();
    Map<String, String> zonesByKey = new HashMap<>();
    Set<String> zones = new HashSet<>();
    for (Firm firm : existingFirms) {
      namesByKey.put(firm.name().toLowerCase(Locale.ROOT), firm.name());
      zonesByKey.put(normalizeZone(firm.zone()), firm.zone());
      zones.add(firm.zone());
    }
    for (FirmSpec spec : specs) {
      String name = namesByKey.get(spec.name().toLowerCase(Locale.ROOT));
      if (name != null) {
        throw new IllegalArgumentException("a firm named " + name + " already exists");
      }
      String zone = zonesByKey.get(normalizeZone(spec.zone()));
      if (zone != null && !zones.contains(spec.zone())) {
        throw new IllegalArgumentException(
            "zone \"%s\" is spelled \"%s\" by an existing firm".formatted(spec.zone(), zone));
      }
    }
  }

  /** Sorting a table together with its header moves firms above it. */
  private void checkTitle(List<String> lines, String separator) {
    int nameIndex = columns.indexOf("name");
    for (int index = 0; index < lines.size(); index++) {
      String line =
          QUOTED_CELL
              .matcher(lines.get(index))
              .replaceAll(cell -> Matcher.quoteReplacement(cell.group(1).replace(separator, " ")));
      List<String> cells =
          Arrays.stream(line.split(separator, -1)).map(FirmCsvReader::stripCell).toList();
      boolean isFullRow =
          columns.size() > 1
              && cells.stream().filter(cell -> !cell.isEmpty()).count() == columns.size();
      if (isFullRow
          || (nameIndex >= 0
              && nameIndex < cells.size()
              && FirmSpec.isValidName(cells.get(nameIndex)))) {
        throw new IllegalArgumentException(
            "line %d: this may be a firm, but is above the header; move the header to the top, and delete any title"
                .formatted(index + 1));
      }
    }
  }

  private static String stripCell(String cell) {
    return cell.replaceAll("\\h", " ").strip();
  }

  private void readRows(CsvParser parser, int titleLineCount) throws IOException {
    int lineNumber = titleLineCount + 1;
    try {
      while (parser.nextToken() == JsonToken.START_ARRAY) {
        lineNumber = titleLineCount + parser.currentLocation().getLineNr();
        List<String> cells = new ArrayList<>();
        while (parser.nextToken() == JsonToken.VALUE_STRING) {
          cells.add(stripCell(parser.getText()));
        }
        if (columns.isEmpty()) {
          cells.forEach(this::addColumn);
        } else if (!cells.stream().allMatch(String::isEmpty)) {
          addFirm(mapCells(cells), lineNumber);
        }
      }
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("line " + lineNumber + ": " + e.getOriginalMessage(), e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("line " + lineNumber + ": " + e.getMessage(), e);
    }
  }

  private void addColumn(String heading) {
    String column = normalizeColumn(heading);
    if (!column.isEmpty() && !ignoredColumns.contains(column)) {
      if (!COLUMNS.contains(column)) {
        throw new IllegalArgumentException(
            "column \"%s\" is not one of %s; rename it, or skip it with --ignore-column"
                .formatted(heading, COLUMNS));
      }
      if (columns.contains(column)) {
        throw new IllegalArgumentException("column \"" + heading + "\" occurs twice");
      }
    }
    columns.add(column);
  }

  /** Returns the cells that are not empty, by column. */
  private Map<String, String> mapCells(List<String> cells) {
    if (cells.stream().map(FirmCsvReader::normalizeColumn).toList().equals(columns)) {
      throw new IllegalArgumentException("the header is repeated; delete this line");
    }
    Map<String, String> values = new HashMap<>();
    for (int index = 0; index < cells.size(); index++) {
      String cell = cells.get(index);
      if (cell.isEmpty()) {
        continue;
      }
      if (index >= columns.size() || columns.get(index).isEmpty()) {
        throw new IllegalArgumentException(
            "\"%s\" is in column %d, which has no heading".formatted(cell, index + 1));
      }
      values.put(columns.get(index), cell);
    }
    ignoredColumns.forEach(values::remove);
    return values;
  }

  private void addFirm(Map<String, String> values, int lineNumber) {
    String name = values.getOrDefault("name", "");
    if (name.matches("(?i)(sub)?totals?|sum")) {
      throw new IllegalArgumentException("\"" + name + "\" marks a summary row; delete this line");
    }
    String zone = values.getOrDefault("zone", Firm.NO_ZONE);
    checkZoneSpelling(zone);
    Integer earlierLineNumber = lineNumbersByName.put(name.toLowerCase(Locale.ROOT), lineNumber);
    if (earlierLineNumber != null) {
      throw new IllegalArgumentException("firm " + name + " is also on line " + earlierLineNumber);
    }
    Set<FirmRole> roles = parseRoles(values.getOrDefault("roles", DEFAULT_ROLES));
    var limits =
        new FirmLimitOptions(
            normalizeInteger(values.get("rate")),
            values.get("pinned_delay"),
            values.get("max_uplink_delay"),
            values.get("cancel_on_disconnect"));
    firms.add(
        new FirmSpec(
            name,
            roles,
            parseGatewayCount(normalizeInteger(values.get("gateways")), roles),
            zone,
            limits.applyOptions(FirmLimits.NONE)));
  }

  /** A second spelling would split a zone, and so change its firms' path compensation. */
  private void checkZoneSpelling(String zone) {
    String earlierZone = zonesByKey.putIfAbsent(normalizeZone(zone), zone);
    if (earlierZone != null && !earlierZone.equals(zone)) {
      throw new IllegalArgumentException(
          "zone \"%s\" is spelled \"%s\" on an earlier line".formatted(zone, earlierZone));
    }
  }

  private static Set<FirmRole> parseRoles(String text) {
    Set<FirmRole> roles = EnumSet.noneOf(FirmRole.class);
    for (String role : text.split("[\\s,;+]+", -1)) {
      try {
        roles.add(FirmRole.valueOf(role.toUpperCase(Locale.ROOT)));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "a role is gateway, participant, results or publisher, but got \"" + role + "\"", e);
      }
    }
    return roles;
  }

  private static int parseGatewayCount(@Nullable String text, Set<FirmRole> roles) {
    if (text == null) {
      return FirmSpec.getDefaultGatewayCount(roles);
    }
    if (!text.matches("[0-9]{1,9}")) {
      throw new IllegalArgumentException("gateways must have only digits, but is \"" + text + "\"");
    }
    return Integer.parseInt(text);
  }

  /**
   * Accepts "2.0" and "50 000", but not "50.000" or "50,000", whose value depends on the locale.
   */
  private static @Nullable String normalizeInteger(@Nullable String text) {
    return text == null ? null : text.replaceAll("(?<=\\d)([ '](?=\\d{3}\\b)|[.,]00?$)", "");
  }

  private static String normalizeZone(String zone) {
    return zone.toLowerCase(Locale.ROOT).replaceAll("[._-]+$", "").replaceAll("[._]", "-");
  }

  private static String normalizeColumn(String heading) {
    return heading.toLowerCase(Locale.ROOT).replaceAll("[\\s-]+", "_");
  }
}

package org.bilbrook.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.bilbrook.server.node.admin.AdminJson;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.admin.FirmSpec;

/** Formats firms for the operator. */
final class FirmPrinter {
  private FirmPrinter() {}

  static String formatFirms(List<Firm> firms, long utcTimeMs) {
    var table =
        new TextTable(
            "ID",
            "FIRM",
            "STATE",
            "ROLES",
            "GATEWAYS",
            "ZONE",
            "RATE LIMIT",
            "DELAY",
            "UPLINK LIMIT",
            "CANCEL ON DISCONNECT",
            "OLD TOKEN UNTIL");
    for (Firm firm : firms) {
      boolean hasOverlap = firm.access().hasOverlap(utcTimeMs);
      table.addRow(
          firm.id(),
          firm.name(),
          firm.describeState(),
          formatRoles(firm.roles()),
          formatGatewayIds(firm.gatewayIds()),
          formatZone(firm.zone()),
          FirmLimitOptions.formatRate(firm.limits()),
          FirmLimitOptions.formatPinnedDelay(firm.limits()),
          FirmLimitOptions.formatMaxUplinkDelay(firm.limits()),
          FirmLimitOptions.formatCancelOnDisconnect(firm.limits()),
          hasOverlap ? Instant.ofEpochMilli(firm.access().overlapEndMs()).toString() : "-");
    }
    return table.toString();
  }

  static String formatSpecs(List<FirmSpec> specs) {
    var table =
        new TextTable(
            "FIRM",
            "ROLES",
            "GATEWAY COUNT",
            "ZONE",
            "RATE LIMIT",
            "DELAY",
            "UPLINK LIMIT",
            "CANCEL ON DISCONNECT");
    for (FirmSpec spec : specs) {
      table.addRow(
          spec.name(),
          formatRoles(spec.roles()),
          spec.gatewayCount(),
          formatZone(spec.zone()),
          FirmLimitOptions.formatRate(spec.limits()),
          FirmLimitOptions.formatPinnedDelay(spec.limits()),
          FirmLimitOptions.formatMaxUplinkDelay(spec.limits()),
          FirmLimitOptions.formatCancelOnDisconnect(spec.limits()));
    }
    return table.toString();
  }

  /** Returns one flat object for each firm, which includes the fields of its limits and access. */
  static String formatJson(List<Firm> firms) {
    ArrayNode array = AdminJson.MAPPER.createArrayNode();
    for (Firm firm : firms) {
      ObjectNode json = AdminJson.MAPPER.valueToTree(firm);
      json.retain("id", "name", "roles", "gateway_ids", "zone");
      json.set("roles", AdminJson.MAPPER.valueToTree(firm.roles().stream().sorted().toList()));
      json.setAll(AdminJson.MAPPER.<ObjectNode>valueToTree(firm.limits()));
      json.setAll(AdminJson.MAPPER.<ObjectNode>valueToTree(firm.access()));
      array.add(json);
    }
    return array.toPrettyString() + "\n";
  }

  private static String formatRoles(Set<FirmRole> roles) {
    return roles.stream()
        .sorted()
        .map(role -> role.name().toLowerCase(Locale.ROOT))
        .collect(Collectors.joining(","));
  }

  private static String formatZone(String zone) {
    return zone.equals(Firm.NO_ZONE) ? "-" : zone;
  }

  private static String formatGatewayIds(List<Integer> ids) {
    if (ids.isEmpty()) {
      return "-";
    }
    boolean isRange = ids.size() > 2 && ids.getLast() - ids.getFirst() == ids.size() - 1;
    return isRange
        ? ids.getFirst() + "-" + ids.getLast()
        : ids.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}

package org.bilbrook.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.bilbrook.server.node.admin.AdminJson;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.junit.jupiter.api.Test;

class FirmPrinterTest {
  /** A hash set's order varies between JVMs, so one combination of roles could pass by chance. */
  @Test
  void sortsEveryCombinationOfRolesInJson() throws IOException {
    for (int roleMask = 1; roleMask < 1 << FirmRole.values().length; roleMask++) {
      List<FirmRole> roles = selectRoles(roleMask);
      String tokenHash = FirmRegistry.hashToken("token");
      var firm = new Firm(0, "acme", tokenHash, Set.copyOf(roles), List.of(0));

      String json = FirmPrinter.formatJson(List.of(firm));

      assertEquals(
          AdminJson.MAPPER.writeValueAsString(roles),
          AdminJson.MAPPER.readTree(json).get(0).get("roles").toString());
    }
  }

  private static List<FirmRole> selectRoles(int roleMask) {
    FirmRole[] roles = FirmRole.values();
    return IntStream.range(0, roles.length)
        .filter(index -> (roleMask & (1 << index)) != 0)
        .mapToObj(index -> roles[index])
        .toList();
  }
}

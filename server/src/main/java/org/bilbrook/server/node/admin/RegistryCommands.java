package org.bilbrook.server.node.admin;

import java.util.Base64;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.node.witness.GatewayOwners;
import org.bilbrook.server.node.witness.WitnessStore;

/** The admin commands with which {@link FirmManager} reads and replaces the registry. */
public final class RegistryCommands {
  static final String GET_COMMAND = "registry.get";
  static final String SET_COMMAND = "registry.set";
  static final String TIME_COMMAND = "registry.time";
  static final String EPOCH_COMMAND = "registry.epoch";
  static final String FIRST_EPOCH_COMMAND = "registry.is_first_epoch";

  static final String GATEWAY_OWNERS_COMMAND = "registry.gateway_owners";
  static final String ADD_GATEWAY_OWNERS_COMMAND = "registry.add_gateway_owners";
  static final String OWNERS_ARGUMENT = "owners";

  private static final long COMMIT_TIMEOUT_S = 10;

  private RegistryCommands() {}

  public static void addCommands(
      CommandDispatcher dispatcher, ConfigurationStore store, MarketClock clock) {
    dispatcher.addCommand(TIME_COMMAND, _ -> clock.getUtcTimeMs());
    dispatcher.addCommand(EPOCH_COMMAND, _ -> store.getHistory().epoch());
    dispatcher.addCommand(FIRST_EPOCH_COMMAND, _ -> store.isFirstEpoch());
    dispatcher.addCommand(
        GET_COMMAND,
        _ -> {
          if (!store.isLeader()) {
            throw new IllegalStateException("this replica is not the leader");
          }
          return store.getDocument();
        });
    dispatcher.addCommand(SET_COMMAND, arguments -> replaceDocument(store, arguments));
  }

  /**
   * Adds the commands of an ingress or a relay, which read and extend its {@link GatewayOwners}.
   */
  public static void addWitnessCommands(
      CommandDispatcher dispatcher, WitnessStore witness, RegistryHolder registry) {
    dispatcher.addCommand(GATEWAY_OWNERS_COMMAND, _ -> witness.getLoadedGatewayOwners());
    dispatcher.addCommand(
        ADD_GATEWAY_OWNERS_COMMAND,
        arguments -> {
          GatewayOwners owners =
              AdminJson.MAPPER.readValue(
                  AdminCommand.getArgument(arguments, OWNERS_ARGUMENT), GatewayOwners.class);
          // The command of a restore drill can reach a node of the original.
          boolean isOwnEpoch = owners.epoch() != 0 && owners.epoch() == registry.get().getEpoch();
          if (isOwnEpoch) {
            witness.addGatewayOwners(owners);
          }
          return isOwnEpoch;
        });
  }

  private static boolean replaceDocument(ConfigurationStore store, Map<String, String> arguments)
      throws Exception {
    long expectedVersion = Long.parseLong(AdminCommand.getArgument(arguments, "expected_version"));
    byte[] content = Base64.getDecoder().decode(AdminCommand.getArgument(arguments, "content"));
    // A committed document that nodes cannot decode would stop every one of them.
    RegistryCodec.decodeRegistry(new ConfigurationStore.Document(expectedVersion, content));
    return store.compareAndSet(expectedVersion, content).get(COMMIT_TIMEOUT_S, TimeUnit.SECONDS);
  }
}

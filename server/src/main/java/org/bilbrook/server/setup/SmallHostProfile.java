package org.bilbrook.server.setup;

import java.util.List;
import java.util.Map;
import org.bilbrook.server.ingress.IngressSettings;
import org.bilbrook.server.replica.SequencerSettings;

/** The longer slots and timeouts that hosts with few cores need. */
public final class SmallHostProfile {
  private SmallHostProfile() {}

  /** Returns values in TOML syntax by {@code table.key}; none if the defaults suit the hosts. */
  public static Map<String, String> createSettings(int coreCount) {
    Map<String, String> settings =
        ClusterValues.formatSettings(
            List.of(
                IngressSettings.createDefaults(coreCount),
                SequencerSettings.createDefaults(coreCount)));
    settings.entrySet().removeAll(ClusterValues.formatSettings(SettingsTables.DEFAULTS).entrySet());
    return settings;
  }
}

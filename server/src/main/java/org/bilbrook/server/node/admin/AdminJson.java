package org.bilbrook.server.node.admin;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;

/** The JSON mapping of admin commands. A separate class, so that Jackson loads on first use. */
public final class AdminJson {
  /**
   * Writes record components as snake-case keys, and ignores the keys that a later release adds.
   */
  public static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private AdminJson() {}
}

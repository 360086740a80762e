package org.bilbrook.server.node.config;

import java.util.Locale;

/** The service that a node runs. */
public enum NodeRole {
  REPLICA,
  INGRESS,
  RELAY;

  /** Returns the spelling in the cluster file. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

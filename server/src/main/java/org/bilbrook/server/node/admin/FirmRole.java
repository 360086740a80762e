package org.bilbrook.server.node.admin;

/** What a firm's credentials permit. */
public enum FirmRole {
  /** Submits orders as its own gateways. */
  GATEWAY,
  /** Receives the full feed. */
  PARTICIPANT,
  /** Publishes results as its own gateways; excludes {@link #GATEWAY}. */
  PUBLISHER,
  /** Receives only the publishers' results; excludes {@link #PARTICIPANT}. */
  RESULTS,
  /** Its gateways' clocks are trusted to show their zone's bias; requires {@link #GATEWAY}. */
  REFERENCE
}

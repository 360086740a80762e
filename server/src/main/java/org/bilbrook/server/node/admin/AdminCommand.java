package org.bilbrook.server.node.admin;

import java.util.Map;

/** An operation that an authenticated operator can run on a node through the admin channel. */
@FunctionalInterface
public interface AdminCommand {
  /**
   * Runs the command on an admin thread, which may block.
   *
   * @return a record, map, list or scalar, which the operator receives as JSON
   * @throws Exception whose message the operator receives
   */
  Object executeCommand(Map<String, String> arguments) throws Exception;

  /** Returns a required argument, or throws {@link IllegalArgumentException}. */
  static String getArgument(Map<String, String> arguments, String name) {
    String value = arguments.get(name);
    if (value == null) {
      throw new IllegalArgumentException("argument " + name + " is missing");
    }
    return value;
  }
}

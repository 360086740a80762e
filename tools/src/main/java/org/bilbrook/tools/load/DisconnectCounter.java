package org.bilbrook.tools.load;

/** Counts the sessions that one client has lost or left. Thread-safe. */
final class DisconnectCounter {
  private boolean isConnected;
  private String nodeName = "";
  private int disconnectCount;

  synchronized void recordState(boolean isNowConnected) {
    if (isConnected && !isNowConnected) {
      disconnectCount++;
      nodeName = "";
    }
    isConnected = isNowConnected;
  }

  /** Returns the count, including a move to {@code currentNodeName} that changed no state. */
  synchronized int updateCount(String currentNodeName) {
    if (isConnected) {
      if (!nodeName.isEmpty() && !nodeName.equals(currentNodeName)) {
        disconnectCount++;
      }
      nodeName = currentNodeName;
    }
    return disconnectCount;
  }
}

package org.bilbrook.server.ingress;

/** A token bucket on injected monotonic time, which starts full. */
final class TokenBucket {
  private double tokensPerNs;
  private double capacity;
  private double tokens;
  private long refillTimeNs;

  TokenBucket(double tokensPerSecond, double capacity, long nowNs) {
    setRate(tokensPerSecond, capacity);
    tokens = capacity;
    refillTimeNs = nowNs;
  }

  void setRate(double tokensPerSecond, double newCapacity) {
    tokensPerNs = tokensPerSecond * 1e-9;
    capacity = newCapacity;
  }

  /** Takes up to {@code count} whole tokens, and returns how many it took. */
  long takeTokens(long count, long nowNs) {
    if (nowNs - refillTimeNs > 0) {
      tokens += (nowNs - refillTimeNs) * tokensPerNs;
      refillTimeNs = nowNs;
    }
    tokens = Math.min(tokens, capacity);
    long takenCount = Math.min(count, (long) tokens);
    tokens -= takenCount;
    return takenCount;
  }

  boolean tryTakeToken(long nowNs) {
    return takeTokens(1, nowNs) == 1;
  }
}

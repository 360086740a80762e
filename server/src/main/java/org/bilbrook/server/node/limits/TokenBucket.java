package org.bilbrook.server.node.limits;

/** A token bucket on injected monotonic time, which starts full. */
public final class TokenBucket {
  private double tokensPerNs;
  private double capacity;
  private double tokens;
  private long refillTimeNs;

  public TokenBucket(double tokensPerSecond, double capacity, long nowNs) {
    setRate(tokensPerSecond, capacity);
    tokens = capacity;
    refillTimeNs = nowNs;
  }

  public void setRate(double tokensPerSecond, double newCapacity) {
    tokensPerNs = tokensPerSecond * 1e-9;
    capacity = newCapacity;
  }

  /** Takes up to {@code count} whole tokens, and returns how many it took. */
  public long takeTokens(long count, long nowNs) {
    refillTokens(0, nowNs);
    long takenCount = Math.min(count, (long) tokens);
    tokens -= takenCount;
    return takenCount;
  }

  /**
   * Adds the tokens earned since the last call, less {@code spentCount} that were used meanwhile.
   */
  public void refillTokens(long spentCount, long nowNs) {
    if (nowNs - refillTimeNs > 0) {
      tokens += (nowNs - refillTimeNs) * tokensPerNs;
      refillTimeNs = nowNs;
    }
    tokens = Math.clamp(tokens - spentCount, 0, capacity);
  }

  public double getTokens(long nowNs) {
    refillTokens(0, nowNs);
    return tokens;
  }

  /** Lowers the level to at most {@code count} plus the tokens earned in {@code elapsedNs}. */
  public void limitTokens(long count, long elapsedNs) {
    tokens = Math.clamp(count + elapsedNs * tokensPerNs, 0, tokens);
  }

  public boolean tryTakeToken(long nowNs) {
    return takeTokens(1, nowNs) == 1;
  }
}

package org.bilbrook.core;

/**
 * The output function of SplitMix64, for hashes that must be equal in every process and version.
 * The published tie rule uses it, so it must not change. It is not cryptographic.
 */
public final class SplitMix64 {
  /** The increment between consecutive states of a stream. */
  public static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;

  private SplitMix64() {}

  /** Returns a bijective hash of {@code value}. */
  public static long mixBits(long value) {
    long bits = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}

package org.bilbrook.client.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.client.clock.SystemClockSource;
import org.bilbrook.protocol.GatewayMessages;
import org.bilbrook.protocol.Limits;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.TlsMaterial;

/**
 * Identity and options of one gateway client. Start from {@link #create(Credentials, int)}.
 *
 * @param ingresses ingress workers in order of preference
 * @param security returns the TLS configuration for an ingress
 * @param isPublisher whether the client publishes results, which have no window and are never
 *     refused for load, instead of orders
 * @param isConditional whether the publisher's logon fails instead of fencing a live one
 * @param maxBufferedBytes memory for orders without an outcome, allocated on demand; beyond it,
 *     {@code submit} signals backpressure
 * @param logonTimeout how long {@link GatewayClient#connect} waits for the first logon
 * @param warmUpTime how long after the JVM's first logon {@link GatewayClient#connect} returns at
 *     the earliest. Until then compilation delays frames, so that bursts are refused
 * @param outcomesFrom the first gateway sequence number whose outcome the listener receives, or 0
 *     for the first unconfirmed one
 * @param receipt the last {@link GatewayClient#getReceipt} of an earlier process, or empty
 */
public record GatewaySettings(
    String firm,
    String token,
    int gatewayId,
    List<Endpoint> ingresses,
    Function<Endpoint, Security> security,
    ClockSource clockSource,
    boolean isPublisher,
    boolean isConditional,
    long maxBufferedBytes,
    Duration logonTimeout,
    Duration warmUpTime,
    String receipt,
    long outcomesFrom) {
  private static final long DEFAULT_MAX_BUFFERED_BYTES = 128L << 20;
  private static final Duration DEFAULT_LOGON_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration DEFAULT_WARM_UP_TIME = Duration.ofSeconds(3);

  /** Validates the values. */
  public GatewaySettings {
    ingresses = List.copyOf(ingresses);
    if (ingresses.isEmpty()) {
      throw new IllegalArgumentException("ingresses must not be empty");
    }
    if (gatewayId < 0 || gatewayId >= Limits.MAX_GATEWAY_COUNT) {
      throw new IllegalArgumentException(
          "gatewayId must be in [0, " + Limits.MAX_GATEWAY_COUNT + "), but is " + gatewayId);
    }
    if (maxBufferedBytes < OrderBuffer.CHUNK_LENGTH) {
      throw new IllegalArgumentException(
          "maxBufferedBytes must be at least %d, but is %d"
              .formatted(OrderBuffer.CHUNK_LENGTH, maxBufferedBytes));
    }
    if (logonTimeout.isNegative() || logonTimeout.isZero()) {
      throw new IllegalArgumentException("logonTimeout must be positive, but is " + logonTimeout);
    }
    if (warmUpTime.isNegative()) {
      throw new IllegalArgumentException("warmUpTime must not be negative, but is " + warmUpTime);
    }
    if (outcomesFrom < 0) {
      throw new IllegalArgumentException(
          "outcomesFrom must not be negative, but is " + outcomesFrom);
    }
    if (receipt.length() > GatewayMessages.MAX_RECEIPT_LENGTH) {
      throw new IllegalArgumentException(
          "receipt must have at most %d characters, but has %d"
              .formatted(GatewayMessages.MAX_RECEIPT_LENGTH, receipt.length()));
    }
  }

  /** Returns the defaults for the first gateway of {@code credentials}. */
  public static GatewaySettings create(Credentials credentials) {
    if (credentials.gatewayIds().isEmpty()) {
      throw new IllegalArgumentException("firm " + credentials.firm() + " has no gateway");
    }
    return create(credentials, credentials.gatewayIds().get(0));
  }

  /** Returns the defaults: TLS, and the host's clock with no reported bound. */
  public static GatewaySettings create(Credentials credentials, int gatewayId) {
    TlsMaterial material = credentials.createTlsMaterial();
    // The file's order suits the firm's first gateway; the others start at later workers.
    List<Endpoint> ingresses = new ArrayList<>(credentials.ingresses());
    Collections.rotate(ingresses, -Math.max(0, credentials.gatewayIds().indexOf(gatewayId)));
    return create(
        credentials.firm(),
        credentials.token(),
        gatewayId,
        ingresses,
        endpoint -> Security.forClient(material, endpoint.node()));
  }

  /** Returns the defaults for an identity that does not come from a credentials file. */
  public static GatewaySettings create(
      String firm,
      String token,
      int gatewayId,
      List<Endpoint> ingresses,
      Function<Endpoint, Security> security) {
    return new GatewaySettings(
        firm,
        token,
        gatewayId,
        ingresses,
        security,
        SystemClockSource.createWithoutBound(),
        false,
        false,
        DEFAULT_MAX_BUFFERED_BYTES,
        DEFAULT_LOGON_TIMEOUT,
        DEFAULT_WARM_UP_TIME,
        "",
        0);
  }

  public GatewaySettings withIngresses(List<Endpoint> value) {
    return new GatewaySettings(
        firm,
        token,
        gatewayId,
        value,
        security,
        clockSource,
        isPublisher,
        isConditional,
        maxBufferedBytes,
        logonTimeout,
        warmUpTime,
        receipt,
        outcomesFrom);
  }

  public GatewaySettings withClockSource(ClockSource value) {
    return withOptions(
        value, isPublisher, maxBufferedBytes, logonTimeout, warmUpTime, receipt, outcomesFrom);
  }

  /** Returns these settings with {@code isPublisher} set. */
  public GatewaySettings asPublisher() {
    return withOptions(
        clockSource, true, maxBufferedBytes, logonTimeout, warmUpTime, receipt, outcomesFrom);
  }

  /**
   * Like {@link #asPublisher}, but ends as {@link GatewayState#OCCUPIED} if a publisher is live.
   */
  public GatewaySettings asStandbyPublisher() {
    return new GatewaySettings(
        firm,
        token,
        gatewayId,
        ingresses,
        security,
        clockSource,
        true,
        true,
        maxBufferedBytes,
        logonTimeout,
        warmUpTime,
        receipt,
        outcomesFrom);
  }

  public GatewaySettings withMaxBufferedBytes(long value) {
    return withOptions(
        clockSource, isPublisher, value, logonTimeout, warmUpTime, receipt, outcomesFrom);
  }

  public GatewaySettings withLogonTimeout(Duration value) {
    return withOptions(
        clockSource, isPublisher, maxBufferedBytes, value, warmUpTime, receipt, outcomesFrom);
  }

  public GatewaySettings withWarmUpTime(Duration value) {
    return withOptions(
        clockSource, isPublisher, maxBufferedBytes, logonTimeout, value, receipt, outcomesFrom);
  }

  public GatewaySettings withReceipt(String value) {
    return withOptions(
        clockSource, isPublisher, maxBufferedBytes, logonTimeout, warmUpTime, value, outcomesFrom);
  }

  /**
   * Returns settings with which the listener receives every outcome from {@code gatewaySequence}
   * on, whether or not an earlier client has confirmed it, and no earlier one.
   */
  public GatewaySettings withOutcomesFrom(long gatewaySequence) {
    return withOptions(
        clockSource,
        isPublisher,
        maxBufferedBytes,
        logonTimeout,
        warmUpTime,
        receipt,
        gatewaySequence);
  }

  /** Omits the token, so that settings can be logged. */
  @Override
  public String toString() {
    return "GatewaySettings[firm=" + firm + ", gatewayId=" + gatewayId + "]";
  }

  private GatewaySettings withOptions(
      ClockSource clockSource,
      boolean isPublisher,
      long maxBufferedBytes,
      Duration logonTimeout,
      Duration warmUpTime,
      String receipt,
      long outcomesFrom) {
    return new GatewaySettings(
        firm,
        token,
        gatewayId,
        ingresses,
        security,
        clockSource,
        isPublisher,
        isConditional,
        maxBufferedBytes,
        logonTimeout,
        warmUpTime,
        receipt,
        outcomesFrom);
  }
}

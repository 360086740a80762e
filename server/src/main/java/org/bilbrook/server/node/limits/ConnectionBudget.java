package org.bilbrook.server.node.limits;

import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Limits the connections of each remote address that lead to no logon, and so the processor time of
 * their TLS handshakes. An address that several firms use has no limit, since one of them could
 * spend the others' budget. See journal/handshake-flood.md.
 */
public final class ConnectionBudget {
  public static final int MAX_BURST_COUNT = 1024;
  public static final int CONNECTIONS_PER_SECOND = 5;

  /** One more than a connection costs, since a client can abandon a concurrent attempt. */
  private static final int LOGON_REFUND_COUNT = 2;

  private static final int MAX_ADDRESS_COUNT = 16_384;
  private static final int IPV6_PREFIX_LENGTH = 8;

  private static final class Account {
    final TokenBucket tokens;
    @Nullable String firmName;
    boolean isShared;

    Account(long nowNs) {
      tokens = new TokenBucket(CONNECTIONS_PER_SECOND, MAX_BURST_COUNT, nowNs);
    }
  }

  /** The least recently used account is first. */
  private final SequencedMap<String, Account> accountsByPrefix =
      new LinkedHashMap<>(16, 0.75f, true);

  /** Charges one connection to {@code address}, and returns whether its budget allowed it. */
  public boolean admitConnection(InetSocketAddress address, long nowNs) {
    Account account = getAccount(address, nowNs);
    return account.isShared || account.tokens.tryTakeToken(nowNs);
  }

  /** Refunds a connection that the node has authenticated as {@code firmName}'s. */
  public void recordLogon(InetSocketAddress address, String firmName, long nowNs) {
    Account account = getAccount(address, nowNs);
    account.isShared |= account.firmName != null && !account.firmName.equals(firmName);
    account.firmName = firmName;
    account.tokens.refillTokens(-LOGON_REFUND_COUNT, nowNs);
  }

  /** Refunds a connection that the node has rejected for a reason of its own. */
  public void refundConnection(InetSocketAddress address, long nowNs) {
    getAccount(address, nowNs).tokens.refillTokens(-1, nowNs);
  }

  private Account getAccount(InetSocketAddress address, long nowNs) {
    // An IPv6 host can use every address of its /64.
    String prefix =
        address.getAddress() instanceof Inet6Address ipv6Address
            ? HexFormat.of().formatHex(ipv6Address.getAddress(), 0, IPV6_PREFIX_LENGTH)
            : address.getHostString();
    Account account = accountsByPrefix.computeIfAbsent(prefix, _ -> new Account(nowNs));
    if (accountsByPrefix.size() > MAX_ADDRESS_COUNT) {
      accountsByPrefix.pollFirstEntry();
    }
    return account;
  }
}

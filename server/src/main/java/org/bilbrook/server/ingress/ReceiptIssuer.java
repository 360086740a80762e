package org.bilbrook.server.ingress;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.GatewayMessages;
import org.bilbrook.protocol.sbe.gateway.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.gateway.ReceiptEncoder;
import org.bilbrook.server.node.witness.Receipt;
import org.bilbrook.server.node.witness.ReceiptKey;
import org.bilbrook.server.node.witness.WitnessStore;
import org.bilbrook.server.node.witness.WitnessStore.ReceiptVerdict;
import org.jspecify.annotations.Nullable;

/**
 * Issues the commit receipts of an ingress, and checks those in logons. The control thread encodes
 * one message for all gateways, so a worker only copies it. Thread-safe.
 */
public final class ReceiptIssuer {
  private static final int MAX_OPENED_RECEIPT_COUNT = 16;

  /** The gateways of a failed ingress all bring one of its last few receipts. */
  private final Map<String, Receipt> openedReceiptsByText = new ConcurrentHashMap<>();

  private final WitnessStore store;
  private final @Nullable ReceiptKey key;
  private volatile @Nullable DirectBuffer message;

  /** Without a {@code key}, issues no receipt and ignores all. */
  ReceiptIssuer(WitnessStore store, @Nullable ReceiptKey key) {
    this.store = store;
    this.key = key;
    if (key != null) {
      store.setCommitListener(receipt -> message = encodeMessage(key.createReceipt(receipt)));
    }
  }

  /** Returns the latest {@code Receipt} message, which is a new instance for each receipt. */
  @Nullable DirectBuffer getMessage() {
    return message;
  }

  /**
   * Passes the receipt of {@code logon} on as evidence. It authenticates itself, so the logon need
   * not pass any check first.
   *
   * @throws FormatException if the receipt is not authentic
   */
  ReceiptVerdict checkReceipt(Logon logon) {
    Receipt receipt = key == null ? null : openReceipt(key, logon.receipt());
    return receipt == null ? ReceiptVerdict.CONSISTENT : store.recordReceipt(receipt);
  }

  private @Nullable Receipt openReceipt(ReceiptKey receiptKey, String text) {
    if (openedReceiptsByText.size() >= MAX_OPENED_RECEIPT_COUNT) {
      openedReceiptsByText.clear();
    }
    return openedReceiptsByText.computeIfAbsent(text, receiptKey::openReceipt);
  }

  private static DirectBuffer encodeMessage(String receipt) {
    int length =
        GatewayMessages.HEADER_LENGTH + ReceiptEncoder.receiptHeaderLength() + receipt.length();
    var buffer = new UnsafeBuffer(new byte[length]);
    new ReceiptEncoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder()).receipt(receipt);
    return buffer;
  }
}

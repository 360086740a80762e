package org.bilbrook.server.replica.release;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.agrona.collections.Int2ObjectHashMap;
import org.bilbrook.protocol.sbe.feed.ZoneDelaysEncoder;
import org.bilbrook.server.node.admin.Firm;

/**
 * The firms' measured path delays, whose medians limit path compensation. Each firm has one vote.
 */
final class ZoneDelayTable {
  /** With fewer firms, one of them could choose the median. */
  private static final int MIN_ZONE_FIRM_COUNT = 3;

  private static final long EXPIRY_NS = TimeUnit.MINUTES.toNanos(1);

  private record FirmDelay(String zone, int delayNs, long reportTimeNs) {}

  private final Int2ObjectHashMap<FirmDelay> delaysByFirmId = new Int2ObjectHashMap<>();

  void recordDelay(int firmId, String zone, int delayNs, long nowNs) {
    delaysByFirmId.put(firmId, new FirmDelay(zone, delayNs, nowNs));
  }

  /** Writes the median of the market, and of each zone that has enough firms. */
  void encodeMedians(ZoneDelaysEncoder encoder, long nowNs) {
    List<FirmDelay> delays =
        delaysByFirmId.values().stream()
            .filter(delay -> nowNs - delay.reportTimeNs() < EXPIRY_NS)
            .toList();
    encoder.marketDelayNs(delays.size() < MIN_ZONE_FIRM_COUNT ? 0 : computeMedianNs(delays));
    Map<String, List<FirmDelay>> delaysByZone =
        delays.stream()
            .collect(Collectors.groupingBy(FirmDelay::zone, TreeMap::new, Collectors.toList()));
    delaysByZone.remove(Firm.NO_ZONE);
    delaysByZone.values().removeIf(zoneDelays -> zoneDelays.size() < MIN_ZONE_FIRM_COUNT);
    ZoneDelaysEncoder.ZonesEncoder zones = encoder.zonesCount(delaysByZone.size());
    delaysByZone.forEach(
        (zone, zoneDelays) -> zones.next().delayNs(computeMedianNs(zoneDelays)).zone(zone));
  }

  private static int computeMedianNs(List<FirmDelay> delays) {
    return delays.stream().mapToInt(FirmDelay::delayNs).sorted().toArray()[(delays.size() - 1) / 2];
  }
}

package org.bilbrook.tools.scenario;

import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.bilbrook.tools.scenario.Scenario.Races;

/** One gateway's race orders for the whole run, sorted by true time. */
final class RaceEntries {
  private final LongArrayList timesNs = new LongArrayList();
  private final IntArrayList raceIds = new IntArrayList();

  /** Draws all races as a Poisson process and returns the entries by gateway. */
  static RaceEntries[] drawAll(Scenario scenario) {
    var entries = new RaceEntries[scenario.load().gatewayCount()];
    for (int gatewayId = 0; gatewayId < entries.length; gatewayId++) {
      entries[gatewayId] = new RaceEntries();
    }
    Races races = scenario.load().races();
    if (races.perSecond() == 0) {
      return entries;
    }
    var random = new SeededRandom(scenario.seed(), "races", 0);
    int[] candidates = IntStream.range(0, races.amongBusiest()).toArray();
    double meanIntervalNs = 1e9 / races.perSecond();
    double startNs = -scenario.warmupNs() + meanIntervalNs * random.nextExponential();
    for (int raceId = 0; startNs + races.spreadNs() < scenario.durationNs(); raceId++) {
      for (int index = 0; index < races.gatewayCount(); index++) {
        int otherIndex = random.drawInt(index, candidates.length - 1);
        int gatewayId = candidates[otherIndex];
        candidates[otherIndex] = candidates[index];
        candidates[index] = gatewayId;
        entries[gatewayId].insertEntry(
            (long) startNs + random.nextLong(races.spreadNs() + 1), raceId);
      }
      startNs += meanIntervalNs * random.nextExponential();
    }
    return entries;
  }

  /** Returns {@link GatewaySchedule#END} past the last entry. */
  long getTimeNs(int index) {
    return index < timesNs.size() ? timesNs.getLong(index) : GatewaySchedule.END;
  }

  int getRaceId(int index) {
    return raceIds.getInt(index);
  }

  private void insertEntry(long timeNs, int raceId) {
    int index = timesNs.size();
    while (index > 0 && timesNs.getLong(index - 1) > timeNs) {
      index--;
    }
    timesNs.addLong(index, timeNs);
    raceIds.addInt(index, raceId);
  }
}

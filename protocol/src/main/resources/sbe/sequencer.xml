<?xml version="1.0" encoding="UTF-8"?>
<!--
  Messages between a source (an ingress worker) and the replicas, over mutual TLS. A message to a
  source is at most 1 MiB.

  The log holds each gateway's session. The leader waits for exactly the sources that hold a
  session. Evicting a source closes its sessions in the log, after which its runs are ignored; it
  returns through new logons, each with a logged time floor.
-->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
    package="org.bilbrook.protocol.sbe.sequencer" id="1" version="4" byteOrder="littleEndian">
  <xi:include href="common-types.xml"/>
  <types>
    <enum name="RunKind" encodingType="uint8">
      <validValue name="ORDERS">0</validValue>
      <validValue name="REFUSALS">1</validValue>
      <validValue name="RESULTS">2</validValue>
      <validValue name="HANDOVER_END" description="No orders. The session has resent its orders, so its hold on the horizon ends">3</validValue>
      <validValue name="DISCONNECT" description="No orders. The session has no connection any more, whether or not it was established. Until the source has closed baseStampNs, it may yet report isCutOff">4</validValue>
      <validValue name="RESENT_ORDERS" description="Orders that were accepted in a handover, and so rely on the leader's hold">5</validValue>
      <validValue name="SWITCH" description="No orders. The session starts at firstGatewaySequence. The earlier orders are late unless its predecessor has them by the time baseStampNs">6</validValue>
    </enum>
    <enum name="CloseReason" encodingType="uint8">
      <validValue name="REPLACED" description="Another client instance logged on; do not retry">0</validValue>
      <validValue name="STALE" description="The same client instance made a later attempt">1</validValue>
      <validValue name="EVICTED" description="The source was evicted; the client logs on again">2</validValue>
      <validValue name="EXCLUDED" description="The source is slow, or too many logons wait for the log; the client logs on elsewhere">3</validValue>
      <validValue name="OCCUPIED" description="The logon is conditional, and another client is live">4</validValue>
    </enum>
    <enum name="Flag" encodingType="uint8">
      <validValue name="NO">0</validValue>
      <validValue name="YES">1</validValue>
    </enum>
  </types>

  <!-- Source to replica -->
  <sbe:message name="SourceHeartbeat" id="1" description="To every replica, first on each connection and then at least every 100 ms">
    <field name="sourceId" id="1" type="int32" description="Unique per worker and stable across restarts"/>
    <field name="observedCommitIndex" id="2" type="int64" description="The highest commitIndex of any Outcomes received, or 0"/>
    <field name="isDraining" id="3" type="Flag" description="The source is about to stop, and asks its gateways to move"/>
    <field name="epoch" id="4" type="int64" description="Of the history that observedCommitIndex refers to"/>
  </sbe:message>
  <sbe:message name="SourceResume" id="2" description="To the leader of the highest term, once per term and connection. Nothing below is sent until SourceAccepted">
    <field name="term" id="1" type="int64"/>
    <field name="incarnation" id="2" type="int64" description="Random per process start and epoch; sessions of other incarnations are closed"/>
    <field name="lastHandoverFragmentNumber" id="3" type="int64" description="The last fragment with orders that were resent in a handover, or 0. The leader holds its horizon until it has received that fragment or a later one"/>
    <field name="observedHorizonNs" id="4" type="int64" description="The highest horizonNs of any Outcomes received in this epoch, or 0"/>
  </sbe:message>
  <sbe:message name="Fragment" id="3" description="At each slot boundary and at least every 10 ms, even if closedThroughNs is unchanged. Runs follow, to the end of the message. Fragments with runs are retained until resolved. The leader may stop reading, so a source sends only while its connection's queue is short">
    <field name="fragmentNumber" id="1" type="int64" description="Increasing, from 1"/>
    <field name="closedThroughNs" id="2" type="int64" description="No later fragment has an order whose time is below it, except those resent in a handover"/>
    <field name="closeTimeNs" id="3" type="int64" description="The market time at which the source closed through closedThroughNs. Only for diagnosis"/>
    <field name="lastGatewayId" id="4" type="int32" description="The gateway for which it waited last, or -1 if for none, or if its own thread stalled. Only for diagnosis"/>
    <field name="isLosingGateways" id="5" type="Flag" description="The source hears none of its gateways, and reports isCutOff if that lasts. The block of 0.4.0 ends before it"/>
  </sbe:message>
  <sbe:message name="LogonRequest" id="4" description="Repeated after each SourceAccepted until LogonAccepted or SessionClosed answers it">
    <field name="gatewayId" id="1" type="uint16"/>
    <field name="sessionId" id="2" type="int64" description="Random and non-zero; chosen by the source"/>
    <field name="clientInstanceId" id="3" type="int64" description="Random per client instance"/>
    <field name="attempt" id="4" type="int64" description="Increases with each logon of the client instance"/>
    <field name="isReconnect" id="5" type="Flag" description="The instance has had a session, so it must not displace another instance"/>
    <field name="isPublisher" id="6" type="Flag" description="Results have no window"/>
    <field name="cancelsOnDisconnect" id="7" type="Flag" description="The feed gets the end of this session"/>
    <field name="connectTimeNs" id="8" type="int64" description="The market time of the logon; for a client's first, of its connection"/>
    <field name="isConditional" id="20" type="Flag" description="A publisher that must not fence a live one"/>
    <field name="renewalDigest" id="21" type="int64" description="From the Logon, or 0 below format level 2. The block of 0.4.0 ends before it"/>
  </sbe:message>
  <sbe:message name="ClockSummaryReport" id="5" description="For each gateway about four times a second, and when its flags change. It is sent, and resent, ahead of the fragment during which it was made, and holds from the closedThroughNs of the previous fragment">
    <field name="gatewayId" id="1" type="uint16"/>
    <data name="summary" id="2" type="bytes"/>
  </sbe:message>
  <sbe:message name="RunHeader" id="6" description="Inside a Fragment, without a message header: consecutive orders of one session. recordsLength bytes of order records follow">
    <field name="gatewayId" id="1" type="uint16"/>
    <field name="kind" id="2" type="RunKind"/>
    <field name="refusalReason" id="3" type="uint8"/>
    <field name="count" id="4" type="int32"/>
    <field name="sessionId" id="5" type="int64"/>
    <field name="firstGatewaySequence" id="6" type="int64"/>
    <field name="confirmedGatewaySequence" id="7" type="int64"/>
    <field name="baseStampNs" id="8" type="int64"/>
    <field name="correctionNs" id="9" type="int64"/>
    <field name="boundNs" id="10" type="int32"/>
    <field name="recordsLength" id="11" type="int32"/>
    <field name="maxLatenessNs" id="12" type="int32" description="How far below the horizon a time can be although its window is open; for ORDERS the leader adds the model's shift. The leader refuses a run with an earlier time"/>
  </sbe:message>
  <sbe:message name="Confirmations" id="7" description="When an idle session has confirmed all outcomes, when a session closes, and while fragments are backlogged. The confirmations in their runs are then as old as the backlog, and every replica would hold, and copy into each snapshot, all outcomes since">
    <group name="gateways" id="1">
      <field name="gatewayId" id="2" type="uint16"/>
      <field name="confirmedGatewaySequence" id="3" type="int64"/>
      <field name="clientInstanceId" id="4" type="int64" description="The leader ignores a client that another has replaced"/>
    </group>
  </sbe:message>

  <sbe:message name="AllowanceReport" id="12" description="For each gateway with a rate limit, at its logon and about four times a second">
    <field name="gatewayId" id="1" type="uint16"/>
    <field name="sessionId" id="2" type="int64"/>
    <field name="sequenceLimit" id="3" type="int64" description="The rate limit admits the orders below this gateway sequence"/>
    <field name="timeNs" id="4" type="int64" description="The market time at which that held"/>
  </sbe:message>
  <sbe:message name="RenewalReport" id="14" description="Forwards a gateway's authentic LeaseRenewal">
    <field name="gatewayId" id="1" type="uint16"/>
    <field name="clientInstanceId" id="2" type="int64"/>
    <field name="number" id="3" type="int64"/>
    <field name="secretDigest" id="4" type="int64" description="Of the renewal's secret, or 0 without one. The block of 0.4.0 ends before it"/>
  </sbe:message>
  <sbe:message name="SourceReport" id="8" description="Answers each SourceStatus at once">
    <field name="echoNs" id="1" type="int64" description="The status's leaderTimeNs"/>
    <field name="isClockDoubtful" id="2" type="Flag"/>
    <field name="requiredFrameIntervalNs" id="3" type="int32"/>
    <field name="acceptsLogons" id="4" type="Flag"/>
    <field name="isCutOff" id="9" type="Flag" description="The source has lost all its gateways, and closes no slot until they can have moved"/>
    <field name="utilization" id="5" type="float" description="The share of its time for which the source would be busy at the longest frame interval"/>
  </sbe:message>
  <sbe:message name="OutcomeQuery" id="13" description="To any replica: forwards a gateway's OutcomeRequest, whose outcomes are released">
    <field name="gatewayId" id="1" type="uint16"/>
    <field name="queryId" id="2" type="int64"/>
    <field name="firmId" id="5" type="int32" description="Firms take turns"/>
    <field name="epoch" id="6" type="int64"/>
    <field name="firstGatewaySequence" id="3" type="int64"/>
    <field name="endGatewaySequence" id="4" type="int64" description="Exclusive"/>
  </sbe:message>

  <!-- Replica to source -->

  <sbe:message name="SourceStatus" id="26" description="From the leader, every 10 ms">
    <field name="leaderTimeNs" id="1" type="int64" description="The leader's monotonic time"/>
    <field name="positionNs" id="8" type="int64" description="The market time at which the leader last received a fragment of this source, or declined to read one"/>
    <field name="mustEvacuate" id="2" type="Flag" description="The source is draining or excluded, and tells its gateways to move"/>
    <field name="frameIntervalNs" id="5" type="int32" description="The largest that a source with sessions requires"/>
    <field name="commitDelayNs" id="6" type="int64" description="From the arrival of the source's closed slot to its commit, without a queue: the wait for the slowest source, and up to four times the median commit time"/>
    <field name="isSpaceExhausted" id="150" type="Flag" description="Trading is halted for disk space, so the source reads no results. 0.4.0 omits it"/>
    <field name="meanReadLength" id="151" type="int64" description="The length of the runs that the leader has read since its last status, divided by the number of sources with sessions. 0.4.0 omits it"/>
    <group name="displacedGateways" id="3" description="Gateways of failing, draining or excluded sources. The source sends Move to those that have a standby connection to it">
      <field name="gatewayId" id="4" type="uint16"/>
    </group>
  </sbe:message>
  <sbe:message name="ReplicaHeartbeat" id="20" description="On connection, on a change of leadership and every 50 ms">
    <field name="leaderTerm" id="1" type="int64" description="The term in which the sender leads, or 0"/>
    <field name="epoch" id="2" type="int64" description="Valid from a leader. When it changes, the source discards its sessions and fragments before it resumes"/>
    </sbe:message>
  <sbe:message name="SourceAccepted" id="21" description="The source closes its established sessions that are not listed, as if EVICTED, resends its retained fragments in order, and sends DISCONNECT for each listed session that it lacks. The leader resends all unconfirmed outcomes">
    <field name="term" id="1" type="int64"/>
    <group name="sessions" id="2">
      <field name="gatewayId" id="3" type="uint16"/>
      <field name="sessionId" id="4" type="int64"/>
    </group>
  </sbe:message>
  <sbe:message name="LogonAccepted" id="22" description="Followed by Outcomes for every order from firstUnconfirmedGatewaySequence on. A repeat for an established session is ignored, and DISCONNECT answers one for a closed session">
    <field name="gatewayId" id="1" type="uint16"/>
    <field name="sessionId" id="2" type="int64"/>
    <field name="nextGatewaySequence" id="3" type="int64" description="The first order that the leader does not have; sequences start at 1"/>
    <field name="firstUnconfirmedGatewaySequence" id="4" type="int64"/>
    <field name="closedThroughNs" id="5" type="int64" description="The session's orders with a time below it must be refused"/>
    <field name="holdNs" id="7" type="int64" description="If positive, this is a handover: the leader holds its horizon at closedThroughNs until the session's HANDOVER_END, which the source sends within this time. Until then the session's orders may lie below the closedThroughNs of its source's fragments"/>
    <field name="canSkip" id="8" type="Flag" description="The previous session still delivers orders, and this one starts with SWITCH"/>
    <field name="backlogStartNs" id="9" type="int64" description="If a handover or an eviction has delayed the gateway's orders, the time from which their windows were open; otherwise the largest int64. Such an order that misses its window is refused as OVERLOADED"/>
    <field name="allowanceSequenceLimit" id="12" type="int64" description="From the gateway's latest AllowanceReport"/>
    <field name="allowanceTimeNs" id="13" type="int64" description="From the same report; 0 without one"/>
    <data name="summary" id="6" type="bytes" description="The gateway's last clock summary, or empty"/>
  </sbe:message>
  <sbe:message name="SessionClosed" id="23" description="Ends a session or rejects a logon">
    <field name="gatewayId" id="1" type="uint16"/>
    <field name="sessionId" id="2" type="int64"/>
    <field name="reason" id="3" type="CloseReason"/>
  </sbe:message>
  <sbe:message name="Outcomes" id="24" description="Outcome blocks follow, to the end of the message. They are committed and released. Whole blocks may repeat; those of a gateway without an established session are ignored">
    <field name="resolvedFragmentNumber" id="1" type="int64" description="Fragments up to and including it need not be retained; may be below an earlier value"/>
    <field name="commitIndex" id="2" type="int64" description="The log index up to which the leader has applied"/>
    <field name="horizonNs" id="3" type="int64" description="Every accepted order with a lower sort key is committed. At least the horizon logged at commitIndex, and ahead of it in an idle market"/>
    <field name="sendTimeNs" id="5" type="int64" description="The leader's market time"/>
  </sbe:message>
  <sbe:message name="MarketFitUpdate" id="25">
    <field name="marketSlewNs" id="2" type="int64" presence="optional" description="How far most firms of the market have slewed against market time since the previous fit; null if unknown. The block of 0.4.0 is empty"/>
    <data name="fit" id="1" type="bytes"/>
  </sbe:message>
  <sbe:message name="LimitedGateways" id="35" description="From the leader: the gateways of the firms that exceed their quota of unconfirmed outcomes. Every 10 ms while there are any, and once afterwards. SourceAccepted empties the set">
    <data name="gatewayIds" id="1" type="bytes" description="A bit set, least significant bit first"/>
  </sbe:message>
  <sbe:message name="OutcomeReply" id="27" description="Answers an OutcomeQuery with a prefix of its range. Outcome blocks follow, to the end of the message">
    <field name="gatewayId" id="1" type="uint16"/>
    <field name="queryId" id="2" type="int64"/>
    <field name="isAvailable" id="4" type="Flag" description="NO if this replica cannot read the first outcome, although another may"/>
    <field name="firstGatewaySequence" id="3" type="int64" description="Above the requested one if retention has deleted outcomes"/>
  </sbe:message>
</sbe:messageSchema>

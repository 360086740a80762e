<?xml version="1.0" encoding="UTF-8"?>
<!--
  The control records of log entries and snapshots.

  Stored messages of every version must decode: add only new messages, or trailing fields with
  sinceVersion, and raise the version. The id equals that of sequencer.xml, but the versions are independent.
-->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
    package="org.bilbrook.protocol.sbe.control" id="1" version="4" byteOrder="littleEndian">
  <xi:include href="common-types.xml"/>

  <sbe:message name="SessionRecord" id="40" description="Replaces a gateway's session; sessionId 0 closes it">
    <field name="gatewayId" id="1" type="uint16"/>
    <field name="sourceId" id="2" type="int32"/>
    <field name="incarnation" id="3" type="int64"/>
    <field name="sessionId" id="4" type="int64"/>
    <field name="clientInstanceId" id="5" type="int64"/>
    <field name="attempt" id="6" type="int64"/>
    <field name="endState" id="7" type="uint8" sinceVersion="2" description="0 no end is published, 1 connected, 2 disconnected"/>
    <field name="firstConnectTimeNs" id="8" type="int64" sinceVersion="3" description="The market time at which the client instance opened the connection of its first logged logon"/>
    <field name="predecessorSourceId" id="9" type="int32" sinceVersion="4"/>
    <field name="predecessorIncarnation" id="10" type="int64" sinceVersion="4"/>
    <field name="predecessorSessionId" id="11" type="int64" sinceVersion="4" description="The client's previous session, while its orders may lack outcomes; otherwise 0"/>
    <field name="renewalDigest" id="12" type="int64" description="Absent before 0.5.0. Unless it is 0, a lease renewal needs the secret with this digest"/>
  </sbe:message>
  <sbe:message name="HaltRecord" id="41">
    <field name="isHalted" id="1" type="uint8"/>
  </sbe:message>
  <sbe:message name="ConfigurationRecord" id="42">
    <field name="version" id="1" type="int64"/>
    <data name="document" id="2" type="bytes"/>
  </sbe:message>
  <sbe:message name="ModelRecord" id="43" description="Repeats the model in force at the start of this segment">
    <field name="modelVersion" id="1" type="int64"/>
    <data name="model" id="2" type="bytes"/>
  </sbe:message>
<sbe:message name="TradingDecisionRecord" id="44" description="An operator's halt or resume, which holds only in its epoch">
    <field name="epoch" id="1" type="int64"/>
    <field name="isHalted" id="2" type="uint8"/>
  </sbe:message>
  <sbe:message name="FeedHaltRecord" id="45" sinceVersion="3" description="Whether trading is halted because no edge relay reports">
    <field name="isHalted" id="1" type="uint8"/>
  </sbe:message>
  <sbe:message name="StampExtensionRecord" id="46" sinceVersion="3" description="Only in log entries of format 3. Present if an order's stamp minus corrected time reaches the limits of an int32. For each order of the batch, an int32 whose product with 2^32 is added to the entry's signed stamp offset">
    <data name="extensions" id="1" type="bytes"/>
  </sbe:message>
  <sbe:message name="ConfirmationRecord" id="47" sinceVersion="3" description="A gateway's confirmation of its outcomes, for which no later outcome block is due">
    <field name="gatewayId" id="1" type="uint16"/>
    <field name="confirmedGatewaySequence" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="OutcomeIndexRecord" id="60" sinceVersion="4" description="Periodic. Each gateway's first sequence number without an outcome, after this entry; 1 for a gateway that is not listed">
    <group name="gateways" id="1">
      <field name="gatewayId" id="2" type="uint16"/>
      <field name="nextGatewaySequence" id="3" type="int64"/>
    </group>
  </sbe:message>
  <sbe:message name="RestorePointRecord" id="48" sinceVersion="3" description="In the first entry after a restore or forced recovery, and when a witness lowers it: the last sequence number that it kept">
    <field name="epoch" id="1" type="int64"/>
    <field name="keptSequence" id="2" type="int64"/>
    <field name="baseEpoch" id="3" type="int64" sinceVersion="4" description="The last earlier epoch whose feed was open, or 0 if it is unknown"/>
  </sbe:message>
  <sbe:message name="ClockHistoryRecord" id="49" description="Replaces the known faults of a gateway's clock">
    <field name="gatewayId" id="1" type="uint16"/>
    <data name="history" id="2" type="bytes"/>
  </sbe:message>
  <sbe:message name="HorizonSampleRecord" id="50" description="Only in a snapshot of 0.3.0; ignored">
    <field name="epoch" id="1" type="int64"/>
    <field name="term" id="2" type="int64"/>
    <field name="entryIndex" id="3" type="int64"/>
    <field name="previousHorizonNs" id="4" type="int64" description="Of the entry before it; 0 if that has format version 1"/>
    <field name="horizonNs" id="5" type="int64"/>
  </sbe:message>
  <sbe:message name="LeadershipRecord" id="70" sinceVersion="4" description="In the first entry of each leadership">
    <field name="leadershipId" id="1" type="int64" description="Random and positive"/>
    <field name="logEpoch" id="2" type="int64"/>
    <field name="publicEpoch" id="3" type="int64" description="The epoch in batches and logons. After an upgrade from 0.1.0 it is random, and differs from logEpoch"/>
    <field name="siteId" id="4" type="int64" description="Absent before 0.5.0. Differs between a cluster and a restore of it at other addresses"/>
  </sbe:message>
  <sbe:message name="LineageRecord" id="71" sinceVersion="4" description="Only in a snapshot, after the last LeadershipRecord">
    <data name="lineage" id="1" type="bytes"/>
  </sbe:message>

  <sbe:message name="TopologyRecord" id="80" sinceVersion="4" description="Replaces the topology">
    <data name="document" id="1" type="bytes" description="TopologyDocument"/>
  </sbe:message>

  <sbe:message name="PrivateResultsRecord" id="90" sinceVersion="4" description="The private results of this entry's batch">
    <data name="results" id="1" type="bytes" description="As in a Key of feed.xml"/>
  </sbe:message>
  <sbe:message name="StreamRecord" id="91" sinceVersion="4" description="Only in a snapshot: the head of a topic, or of a firm's private stream">
    <field name="isPrivate" id="1" type="uint8"/>
    <field name="resultCount" id="2" type="int64"/>
    <field name="lastSequence" id="3" type="int64"/>
    <field name="openSequence" id="4" type="int64" description="Of the first part of the topic's incomplete snapshot, or 0"/>
    <field name="openBatchNumber" id="5" type="int64"/>
    <field name="startSequence" id="6" type="int64" description="Of the first part of the topic's latest complete snapshot, or else of its first result"/>
    <field name="startBatchNumber" id="7" type="int64"/>
    <field name="endBatchNumber" id="8" type="int64" description="Of that snapshot's last part"/>
    <data name="name" id="9" type="bytes"/>
  </sbe:message>
  <sbe:message name="AnnouncedStateRecord" id="92" sinceVersion="4" description="Only in a snapshot: market events that rebuild what the feed has announced">
    <data name="events" id="1" type="bytes"/>
    <data name="queuedEvents" id="2" type="bytes" description="Those that the next batch starts with. A record of 0.4.0 ends before this field"/>
  </sbe:message>
</sbe:messageSchema>

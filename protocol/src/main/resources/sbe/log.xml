<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
    package="org.bilbrook.protocol.sbe.log" id="4" version="4" byteOrder="littleEndian"
    description="Between replicas. Each dials every other, with several flows. Requests travel in fragments over all flows, and replies return on the first. Positions are byte offsets in the log.">
  <xi:include href="common-types.xml"/>
  <types>
    <set name="ReplicaFlags" encodingType="uint8">
      <choice name="intact" description="The disk is not known to be wiped or damaged">0</choice>
      <choice name="leader">1</choice>
      <choice name="voter" description="The recovery gate is open">2</choice>
      <choice name="historyComplete">3</choice>
      <choice name="spaceLow">4</choice>
      <choice name="stalled" description="The disk or the application makes no progress">5</choice>
      <choice name="lostCommit" description="The log of this epoch is known to have lost a commit">6</choice>
      <choice name="loggedConfiguration" description="The configuration is from a record of this epoch">7</choice>
    </set>
    <composite name="EpochState">
      <type name="id" primitiveType="int64"/>
      <type name="inheritedTerm" primitiveType="int64"/>
      <type name="isCommitted" primitiveType="uint8"/>
    </composite>
    <composite name="RetentionNumbers" description="Segment numbers; see RetentionReport">
      <type name="expiredNumber" primitiveType="int64"/>
      <type name="exportedNumber" primitiveType="int64"/>
      <type name="releasedNumber" primitiveType="int64"/>
      <type name="oldestNumber" primitiveType="int64"/>
      <type name="firstCompleteNumber" primitiveType="int64"/>
      <type name="firstIntactNumber" primitiveType="int64"/>
      <type name="firstDamagedNumber" primitiveType="int64"/>
      <type name="unavailableNumber" primitiveType="int64"/>
    </composite>
    <composite name="OfferedLog" description="The source's log up to the end of its offer, and the only log to which the message applies">
      <type name="epochId" primitiveType="int64"/>
      <type name="sourceLastTerm" primitiveType="int64"/>
      <type name="sourceEndPosition" primitiveType="int64"/>
      <type name="targetLastTerm" primitiveType="int64"/>
      <type name="targetEndPosition" primitiveType="int64"/>
    </composite>
    <enum name="VoteKind" encodingType="uint8">
      <validValue name="PRE_VOTE">0</validValue>
      <validValue name="VOTE">1</validValue>
    </enum>
    <enum name="VoteResult" encodingType="uint8">
      <validValue name="REJECTED">0</validValue>
      <validValue name="GRANTED">1</validValue>
    </enum>
    <enum name="ProbeResult" encodingType="uint8">
      <validValue name="GATED" description="The recovery gate is closed">0</validValue>
      <validValue name="MATCHED" description="The log is a prefix of the leader's">1</validValue>
      <validValue name="NEEDS_SNAPSHOT">2</validValue>
    </enum>
  </types>

  <!-- The log port. -->
  <sbe:message name="StatusRequest" id="1" description="Also keeps the connection alive">
    <field name="round" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="StatusReport" id="2">
    <field name="round" id="1" type="int64"/>
    <field name="incarnation" id="2" type="int64" description="Random for each start"/>
    <field name="term" id="3" type="int64"/>
    <field name="lastTerm" id="4" type="int64"/>
    <field name="endPosition" id="5" type="int64"/>
    <field name="observedPosition" id="6" type="int64" description="A witness or a stored header shows the log committed to at least here"/>
    <field name="damagedSegment" id="7" type="int64" description="The highest one, or -1; the leader ends it so that it can be repaired"/>
    <field name="flags" id="8" type="ReplicaFlags"/>
    <field name="epoch" id="9" type="EpochState"/>
    <field name="logId" id="10" type="int64"/>
    <field name="retention" id="12" type="RetentionNumbers"/>
    <field name="fenceEpochId" id="15" type="int64"/>
    <field name="fenceNumber" id="16" type="int64" description="The best log of that epoch has at least this configuration"/>
    <field name="expiredAgeNs" id="19" type="int64" description="Absent before 0.5.0. See RetentionReport"/>
    <data name="configuration" id="17" type="bytes" description="That of the reported log, or else of the cluster file"/>
    <data name="initialVoters" id="18" type="text" description="Those of the cluster file, separated by spaces"/>
  </sbe:message>
  <sbe:message name="VoteRequest" id="3">
    <field name="term" id="1" type="int64"/>
    <field name="lastTerm" id="2" type="int64"/>
    <field name="endPosition" id="3" type="int64"/>
    <field name="kind" id="4" type="VoteKind"/>
    <field name="epochId" id="5" type="int64"/>
  </sbe:message>
  <sbe:message name="VoteReply" id="4">
    <field name="term" id="1" type="int64" description="The voter's"/>
    <field name="requestTerm" id="2" type="int64"/>
    <field name="kind" id="3" type="VoteKind"/>
    <field name="result" id="4" type="VoteResult"/>
  </sbe:message>
  <sbe:message name="Probe" id="5" description="Starts replication on a connection">
    <field name="term" id="1" type="int64"/>
    <field name="logId" id="2" type="int64"/>
    <field name="firstBoundary" id="3" type="int64" description="A shorter common prefix needs a snapshot"/>
    <field name="admittedIncarnation" id="4" type="int64"/>
    <field name="admissionPosition" id="5" type="int64" description="Committed without that incarnation after it was heard; 0 for none"/>
    <field name="epoch" id="9" type="EpochState"/>
    <group name="termEnds" id="6" dimensionType="groupSizeEncoding">
      <field name="term" id="7" type="int64"/>
      <field name="endPosition" id="8" type="int64"/>
    </group>
  </sbe:message>
  <sbe:message name="ProbeReply" id="6">
    <field name="term" id="1" type="int64" description="The probe's"/>
    <field name="incarnation" id="2" type="int64"/>
    <field name="endPosition" id="3" type="int64"/>
    <field name="result" id="4" type="ProbeResult"/>
  </sbe:message>
  <sbe:message name="Append" id="7" description="Records in their stored format follow, to the end of the message; none in a heartbeat">
    <field name="term" id="1" type="int64"/>
    <field name="commitPosition" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="AppendReply" id="8" description="With a higher term, also rejects any message of a deposed leader">
    <field name="term" id="1" type="int64"/>
    <field name="durablePosition" id="2" type="int64"/>
    <field name="limitPosition" id="3" type="int64" description="The follower has memory for records up to here"/>
    <field name="snapshotNumber" id="4" type="int64" description="Absent before 0.5.0. The segment of the follower's latest stored snapshot"/>
  </sbe:message>
  <sbe:message name="InstallSnapshot" id="9">
    <field name="term" id="1" type="int64"/>
    <data name="content" id="2" type="bytes"/>
  </sbe:message>
  <sbe:message name="AdoptSnapshot" id="22" description="A snapshot of records that the follower has confirmed, and keeps. Only to one that has reported snapshotNumber">
    <field name="term" id="1" type="int64"/>
    <field name="commitPosition" id="2" type="int64"/>
    <data name="content" id="3" type="bytes"/>
  </sbe:message>
  <sbe:message name="TimeoutNow" id="10" description="Transfers the leadership">
    <field name="term" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="CancelTransfer" id="14" description="Revokes the last TimeoutNow">
    <field name="term" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="ForwardRequest" id="15" description="Asks a replica without a leader for the next part of its better log">
    <field name="epochId" id="1" type="int64"/>
    <field name="limitPosition" id="2" type="int64" description="The sender has memory for records up to here"/>
    <group name="termEnds" id="3" dimensionType="groupSizeEncoding">
      <field name="term" id="4" type="int64"/>
      <field name="endPosition" id="5" type="int64"/>
    </group>
  </sbe:message>
  <sbe:message name="ForwardedRecords" id="16" description="Travels as a request. Records in their stored format follow, to the end of the message">
    <field name="offer" id="1" type="OfferedLog"/>
    <field name="boundary" id="2" type="int64" description="The end of the common prefix, which the records continue"/>
    <field name="commitPosition" id="3" type="int64"/>
  </sbe:message>
  <sbe:message name="ForwardedSnapshot" id="17" description="Travels as a request">
    <field name="offer" id="1" type="OfferedLog"/>
    <data name="content" id="2" type="bytes"/>
  </sbe:message>
  <sbe:message name="MarkerRequest" id="18" description="Asks the leader to append and commit a marker. Repeated until it is answered">
    <field name="requestId" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="MarkerReply" id="19" description="The first record from position on was appended after the request arrived, and is committed">
    <field name="requestId" id="1" type="int64"/>
    <field name="term" id="2" type="int64"/>
    <field name="position" id="3" type="int64"/>
  </sbe:message>
  <sbe:message name="Hello" id="11" description="The first message in each direction of a flow">
    <field name="streamId" id="1" type="int64" description="The same for all flows of one stream"/>
    <field name="flowIndex" id="2" type="uint8"/>
    <field name="epochId" id="4" type="int64" description="Absent before 0.5.0. Of the sender's log, or 0"/>
    <data name="clusterIdentity" id="3" type="text"/>
  </sbe:message>
  <sbe:message name="Fragment" id="12" description="A part of a request follows, to the end of the message">
    <field name="streamOffset" id="1" type="int64" description="The length of all earlier parts"/>
    <field name="remainingLength" id="2" type="int32" description="Of the request, after this part"/>
  </sbe:message>
  <sbe:message name="FlowReport" id="13">
    <field name="streamOffset" id="1" type="int64" description="No part is missing below here"/>
    <group name="flows" id="2" dimensionType="groupSizeEncoding">
      <field name="receivedLength" id="3" type="int64"/>
    </group>
  </sbe:message>

  <!-- The history port. -->
  <sbe:message name="ChunkRequest" id="20">
    <field name="segmentNumber" id="1" type="int64"/>
    <field name="chunkOffset" id="2" type="int32"/>
  </sbe:message>
  <sbe:message name="ChunkReply" id="21" description="The bytes follow, to the end of the message; none if the segment is unavailable"/>
</sbe:messageSchema>

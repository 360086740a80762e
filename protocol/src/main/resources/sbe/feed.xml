<?xml version="1.0" encoding="UTF-8"?>
<!-- The feed, the relay tree and replay. docs/protocol-feed.md describes the exchanges. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
    package="org.bilbrook.protocol.sbe.feed" id="3" version="2" byteOrder="littleEndian">
  <xi:include href="common-types.xml"/>
  <types>
    <type name="Bytes16" primitiveType="uint8" length="16"/>
    <type name="Sha256" primitiveType="uint8" length="32"/>
    <type name="EncodedProbe" primitiveType="uint8" length="44"/>
    <composite name="RelayTime" description="Lets a participant bracket market time">
      <type name="sendTimeNs" primitiveType="int64" description="Market time; 0 while the relay is not synchronized"/>
      <type name="probeMonotonicNs" primitiveType="int64" description="Copied from the participant's last probe"/>
      <type name="probeReceiveTimeNs" primitiveType="int64" description="Market time of that probe's arrival; 0 before the first"/>
    </composite>
    <set name="FeedFlags" encodingType="uint8">
      <choice name="late">0</choice>
      <choice name="hold">1</choice>
      <choice name="relayDegraded">2</choice>
    </set>
    <enum name="Status" encodingType="uint8">
      <validValue name="OK">0</validValue>
      <validValue name="UNAVAILABLE">1</validValue>
      <validValue name="UNAUTHORIZED">2</validValue>
      <validValue name="UNSUPPORTED_VERSION">3</validValue>
      <validValue name="MALFORMED">4</validValue>
      <validValue name="TOO_MANY_CONNECTIONS">5</validValue>
      <validValue name="BEFORE_START">6</validValue>
      <validValue name="BEYOND_END">7</validValue>
    </enum>
  </types>

  <sbe:message name="Logon" id="1" description="A firm's first message on a key or replay connection">
    <data name="firm" id="1" type="text"/>
    <data name="token" id="2" type="text"/>
  </sbe:message>
  <sbe:message name="LogonReply" id="2" description="Accepts a key connection of a participant or a child relay">
    <field name="ticket" id="1" type="Bytes16"/>
    <field name="spreadTargetNs" id="2" type="int32"/>
    <field name="dataPort" id="3" type="uint16"/>
    <field name="replayPort" id="4" type="uint16"/>
  </sbe:message>
  <sbe:message name="Reject" id="3" description="The last message on a connection">
    <field name="status" id="1" type="Status"/>
    <data name="reason" id="2" type="text"/>
  </sbe:message>
  <sbe:message name="Attach" id="4" description="The only message that a client sends on a data connection">
    <field name="ticket" id="1" type="Bytes16"/>
  </sbe:message>
  <sbe:message name="Ciphertext" id="5" description="Followed by the AES-GCM ciphertext of one batch">
    <field name="ciphertextId" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="Key" id="6">
    <field name="relayTime" id="1" type="RelayTime"/>
    <field name="ciphertextId" id="2" type="int64"/>
    <field name="batchNumber" id="3" type="int64"/>
    <field name="key" id="4" type="Bytes16"/>
    <field name="releaseTimeNs" id="5" type="int64"/>
    <field name="pathCompensationNs" id="6" type="int32"/>
    <field name="clockBoundNs" id="7" type="int32"/>
    <field name="flags" id="8" type="FeedFlags"/>
    <field name="digest" id="9" type="Sha256" sinceVersion="2" description="Of the ciphertext and its tag"/>
  </sbe:message>
  <sbe:message name="Heartbeat" id="7">
    <field name="relayTime" id="1" type="RelayTime"/>
    <field name="releasedBatchNumber" id="2" type="int64" description="-1 while the relay has not heard from a leader"/>
    <field name="flags" id="3" type="FeedFlags"/>
  </sbe:message>
  <sbe:message name="Progress" id="8" description="A participant's periodic report">
    <field name="nextBatchNumber" id="1" type="int64"/>
    <field name="maxLagNs" id="2" type="int64" description="Largest delivery time minus release time since the last report"/>
    <field name="probe" id="3" type="EncodedProbe"/>
    <field name="isLiveRequested" id="4" type="uint8"/>
  </sbe:message>

  <sbe:message name="ReplayRequest" id="9">
    <field name="fromBatchNumber" id="1" type="int64" description="0 selects the batch that holds fromSequence"/>
    <field name="fromSequence" id="2" type="int64"/>
    <field name="lastBatchNumber" id="3" type="int64"/>
    <field name="maxLength" id="4" type="int32" description="The reply ends once its batches have this many bytes"/>
  </sbe:message>
  <sbe:message name="ReplayBatch" id="10" description="Followed by one batch"/>
  <sbe:message name="ReplayEnd" id="11">
    <field name="nextBatchNumber" id="1" type="int64"/>
    <field name="status" id="2" type="Status"/>
    <data name="reason" id="3" type="text"/>
  </sbe:message>

  <sbe:message name="SealRequest" id="12" description="Asks for SealedKey instead of Key; at most once on a key connection">
    <field name="secret" id="1" type="Bytes16"/>
  </sbe:message>
  <sbe:message name="SealedKey" id="13" description="On either connection; followed by the AES-GCM ciphertext of a Key message">
    <field name="keyIndex" id="1" type="int64"/>
    <field name="salt" id="2" type="int32"/>
  </sbe:message>
  <sbe:message name="TreeKey" id="20" description="From the leader or a relay to a child relay, after commit">
    <field name="term" id="1" type="int64"/>
    <field name="ciphertextId" id="2" type="int64"/>
    <field name="batchNumber" id="3" type="int64"/>
    <field name="key" id="4" type="Bytes16"/>
    <field name="proposeTimeNs" id="5" type="int64"/>
    <field name="commitTimeNs" id="6" type="int64"/>
    <field name="releaseTimeNs" id="7" type="int64"/>
    <field name="sendWindowNs" id="8" type="int64"/>
    <field name="shuffleSeed" id="9" type="int64"/>
    <field name="digest" id="10" type="Sha256" sinceVersion="2" description="Of the ciphertext and its tag"/>
  </sbe:message>
  <sbe:message name="TreeHeartbeat" id="21">
    <field name="term" id="1" type="int64" description="0 from a node that has no leader behind it"/>
    <field name="releasedBatchNumber" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="TreeReport" id="22" description="From a relay worker to its parents, for its whole subtree">
    <field name="keyDelayNs" id="1" type="int64"/>
    <field name="dataDelayNs" id="2" type="int64"/>
    <field name="pathCompensationNs" id="3" type="int64"/>
    <field name="sendWindowNs" id="4" type="int64"/>
    <field name="keyCostNs" id="5" type="int64"/>
    <field name="isDataRequested" id="6" type="uint8"/>
    <field name="roundCostNs" id="7" type="int64"/>
  </sbe:message>
</sbe:messageSchema>

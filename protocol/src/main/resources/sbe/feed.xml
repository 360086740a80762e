<?xml version="1.0" encoding="UTF-8"?>
<!-- The feed and the relay tree. docs/reference/feed-protocol.md describes a participant's exchanges. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
                   package="org.bilbrook.protocol.sbe.feed" id="3" version="4" byteOrder="littleEndian">
  <xi:include href="common-types.xml"/>
  <types>
    <type name="Bytes16" primitiveType="uint8" length="16"/>
    <type name="Sha256" primitiveType="uint8" length="32"/>
    <type name="EncodedProbe" primitiveType="uint8" length="52"/>
    <composite name="RelayTime" description="Lets a participant bracket market time">
      <type name="sendTimeNs" primitiveType="int64" description="Market time; 0 while the relay is not synchronized"/>
      <type name="probeMonotonicNs" primitiveType="int64" description="Copied from the participant's last probe"/>
      <type name="probeReceiveTimeNs" primitiveType="int64" description="Upper bound on the market time of that probe's arrival; 0 before the first"/>
    </composite>
    <set name="FeedFlags" encodingType="uint8">
      <choice name="late">0</choice>
      <choice name="hold">1</choice>
      <choice name="relayDegraded">2</choice>
      <choice name="replayed">3</choice>
      <choice name="modelOnly">4</choice>
      <choice name="noLeader">5</choice>
      <choice name="sessionTag" description="The Key's digest starts with this session's Poly1305 tag of the ciphertext">6</choice>
    </set>
    <set name="LogonOptions" encodingType="uint8">
      <choice name="sessionTag" description="The client prefers a session tag to the SHA-256 digest">0</choice>
      <choice name="standby" description="The connection gets ServerStatus messages, and has no session until StartSession">1</choice>
      <choice name="ordering" description="A results-only session also gets the models, and the orders without their payloads">2</choice>
      <choice name="recorder" description="With standby: the connection only requests checkpoints, so the limits on sessions do not refuse it">3</choice>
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
      <validValue name="HISTORY_CHANGED">8</validValue>
    </enum>
  </types>

  <sbe:message name="Logon" id="1" description="A firm's first message on its control connection">
    <field name="maxVersion" id="3" type="uint16" description="The newest version that the client supports. The header has the oldest"/>
    <field name="options" id="4" type="LogonOptions"/>
    <data name="firm" id="1" type="text"/>
    <data name="token" id="2" type="text"/>
  </sbe:message>
  <sbe:message name="LogonReply" id="2">
    <field name="ticket" id="1" type="Bytes16"/>
    <field name="secret" id="2" type="Bytes16" description="The key of this session's Sealed messages"/>
    <field name="epoch" id="3" type="int64"/>
    <field name="spreadTargetNs" id="4" type="int32"/>
    <field name="dataPort" id="5" type="uint16"/>
    <field name="isResultsOnly" id="6" type="uint8"/>
    <field name="endBatchNumber" id="8" type="int64" description="The first batch that was not released at the reply. Absent from a relay of 0.4.0"/>
    <data name="endpoints" id="7" type="text" description="Lines of node, zone, host and port"/>
  </sbe:message>
  <sbe:message name="Reject" id="3" description="The last message on a connection">
    <field name="status" id="1" type="Status"/>
    <data name="reason" id="2" type="text"/>
  </sbe:message>
  <sbe:message name="Attach" id="4" description="The only message that a client sends on a data connection">
    <field name="ticket" id="1" type="Bytes16"/>
  </sbe:message>
  <sbe:message name="Ciphertext" id="5" description="Followed by the AES-GCM ciphertext of one batch">
    <field name="batchNumber" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="Key" id="6" description="Followed by the results that the session may read and its batch lacks">
    <field name="relayTime" id="1" type="RelayTime"/>
    <field name="batchNumber" id="2" type="int64"/>
    <field name="hash" id="3" type="int64" description="Running hash of the history through the full batch"/>
    <field name="releaseTimeNs" id="4" type="int64"/>
    <field name="pathCompensationNs" id="5" type="int32"/>
    <field name="clockBoundNs" id="6" type="int32"/>
    <field name="key" id="7" type="Bytes16"/>
    <field name="digest" id="8" type="Sha256" description="Of the ciphertext and its tag; see the flag sessionTag"/>
    <field name="flags" id="9" type="FeedFlags"/>
    <field name="maxLeadNs" id="10" type="int32" description="No firm has the batch earlier than this before the release time"/>
  </sbe:message>
  <sbe:message name="Heartbeat" id="7">
    <field name="relayTime" id="1" type="RelayTime"/>
    <field name="flags" id="2" type="FeedFlags"/>
    <field name="nextBatchNumber" id="3" type="int64" description="The first batch whose key this session has not been sent, or 0 before its subscription"/>
  </sbe:message>
  <sbe:message name="Progress" id="8" description="A participant's periodic report">
    <field name="nextBatchNumber" id="1" type="int64"/>
    <field name="maxLagNs" id="2" type="int64" description="Largest delivery time minus release time since the last report"/>
    <field name="probe" id="3" type="EncodedProbe"/>
  </sbe:message>
  <sbe:message name="Locate" id="9">
    <field name="sequence" id="1" type="int64" description="0 selects the next batch to be released, and -1 the latest snapshots of the selected topics"/>
    <field name="includesEvents" id="2" type="uint8" description="1 to start with the batches without records that precede that record"/>
  </sbe:message>
  <sbe:message name="LocateReply" id="10" description="For -1, followed by an i64 for each topic: its first sequence number">
    <field name="batchNumber" id="1" type="int64"/>
    <field name="sequence" id="2" type="int64" description="That of the Locate, or for 0 the first of the full batch"/>
    <field name="endBatchNumber" id="3" type="int64" description="The first batch that was not released at the reply, or for 0 batchNumber. Absent from a relay of 0.4.0"/>
    <field name="hasEarlierRecord" id="4" type="uint8" description="With includesEvents, 1 if the full batch has a record before sequence. Absent from a relay of 0.4.0"/>
  </sbe:message>
  <sbe:message name="Subscribe" id="11" description="Starts the stream; at most once in a session">
    <field name="batchNumber" id="1" type="int64"/>
    <field name="previousHash" id="2" type="int64" description="0 if unknown"/>
    <field name="modelVersion" id="3" type="int64" description="Of the model that the client has, or 0"/>
  </sbe:message>
  <sbe:message name="Sealed" id="12" description="Followed by the AES-GCM ciphertext of a Key or a Heartbeat">
    <field name="nonce" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="ServerStatus" id="13" description="On the control connection, where no batch delays it">
    <field name="progress" id="1" type="ServerProgress"/>
    <field name="isReturnRequested" id="2" type="uint8" description="1 asks a standby that prefers this relay to start a session"/>
    <field name="sendTimeNs" id="3" type="int64" description="Market time; 0 unless the relay knows it to within 2 ms"/>
    <field name="isLocal" id="4" type="uint8" description="1 if the client is on the host of this forwarding edge, and should stay while it advances"/>
    <field name="pathToleranceNs" id="5" type="int32" description="The error bound of sendTimeNs, and at least an eighth of the spread target; 0 without sendTimeNs, and during a warm-up"/>
  </sbe:message>
  <sbe:message name="StartSession" id="17" description="On a standby connection. The answer is a LogonReply or a Reject"/>
  <sbe:message name="Standby" id="18" description="Ends the session, if any, and keeps the connection alive">
    <field name="isPreferred" id="1" type="uint8" description="1 if the client would return to this relay"/>
  </sbe:message>
  <sbe:message name="SelectTopics" id="14" description="Before Locate and Subscribe. Followed by the topics to which it limits the session, each a u8 length and UTF-8"/>
  <sbe:message name="RequestCheckpoint" id="15" description="With or without a session. Followed by a CheckpointRequest"/>
  <sbe:message name="SignedCheckpoint" id="19" description="Followed by a Checkpoint. From a replica, it precedes the FetchEnd"/>

  <sbe:message name="Endpoints" id="16" description="Relay to participant: after the logon, and when the topology changes">
    <data name="endpoints" id="1" type="text" description="Lines of node, zone, host and port"/>
  </sbe:message>

  <sbe:message name="TreeKey" id="20" description="Down the tree after commit. In a reply to a FetchRequest, the ciphertexts follow it">
    <field name="epoch" id="1" type="int64"/>
    <field name="term" id="2" type="int64"/>
    <field name="ciphertextId" id="3" type="int64" description="0 for a batch that was read from a log"/>
    <field name="batchNumber" id="4" type="int64"/>
    <field name="logIndex" id="5" type="int64"/>
    <field name="modelVersion" id="6" type="int64"/>
    <field name="hash" id="7" type="int64"/>
    <field name="proposeTimeNs" id="8" type="int64"/>
    <field name="commitTimeNs" id="9" type="int64"/>
    <field name="releaseTimeNs" id="10" type="int64" description="0 for a batch that was read from a log"/>
    <field name="sendWindowNs" id="11" type="int64"/>
    <field name="shuffleSeed" id="12" type="int64"/>
    <field name="key" id="13" type="Bytes16"/>
    <field name="digest" id="14" type="Sha256"/>
    <field name="resultsKey" id="15" type="Bytes16"/>
    <field name="resultsDigest" id="16" type="Sha256"/>
    <field name="fullLength" id="17" type="int32" description="Of the full batch's ciphertext, which that of its results follows"/>
    <field name="maxLeadNs" id="18" type="int32" description="No relay sends the key earlier than this before the release time"/>
    <field name="nextSequence" id="19" type="int64" description="The first sequence number of the next batch"/>
    <field name="privateKey" id="30" type="Bytes16" description="Never sent to a firm"/>
    <field name="privateLength" id="31" type="int32" description="Of the private results' ciphertext, or 0"/>
    <field name="unverifiedNs" id="150" type="int64" description="The part of commitTimeNs that may be a jump of the leader's clock. 0.4.0 omits it"/>
    <field name="clockBoundNs" id="151" type="int64" description="The leader's bound on market time at commitTimeNs. 0.4.0 omits it"/>
  </sbe:message>
  <sbe:message name="TreeHeartbeat" id="21" description="From the leader, forwarded unchanged">
    <field name="epoch" id="1" type="int64"/>
    <field name="term" id="2" type="int64"/>
    <field name="heartbeatIndex" id="3" type="int64"/>
    <field name="timeNs" id="4" type="int64"/>
    <field name="releasedBatchNumber" id="5" type="int64" description="-1 until the leader has outwaited its predecessors' keys"/>
    <field name="releasedHash" id="8" type="int64" description="The running hash of releasedBatchNumber; 0 if unknown"/>
    <data name="leader" id="6" type="text"/>
    <data name="excludedRelays" id="7" type="text" description="Names, separated by spaces"/>
  </sbe:message>
  <sbe:message name="TreeKeepalive" id="22" description="From a parent"/>
  <sbe:message name="ZoneDelays" id="23" description="From the leader, forwarded unchanged: median path delays of the firms">
    <field name="term" id="1" type="int64"/>
    <field name="heartbeatIndex" id="2" type="int64"/>
    <field name="marketDelayNs" id="3" type="int32"/>
    <group name="zones" id="4">
      <field name="delayNs" id="5" type="int32"/>
      <data name="zone" id="6" type="text"/>
    </group>
  </sbe:message>
  <sbe:message name="RelayReport" id="24" description="From each relay, forwarded unchanged to the replicas">
    <field name="timeNs" id="1" type="int64" description="The relay's monotonic time"/>
    <field name="epoch" id="2" type="int64"/>
    <field name="observedCommitIndex" id="3" type="int64"/>
    <field name="keyDelayNs" id="4" type="int64"/>
    <field name="dataDelayNs" id="5" type="int64"/>
    <field name="pathCompensationNs" id="6" type="int64"/>
    <field name="sendWindowNs" id="7" type="int64"/>
    <field name="keyCostNs" id="8" type="int64"/>
    <field name="roundCostNs" id="9" type="int64"/>
    <field name="arrivalLagNs" id="10" type="int64" description="Mean time by which batches arrived after their release time"/>
    <field name="sendLagNs" id="11" type="int64" description="Mean time by which the slowest worker overran the send window"/>
    <field name="participantCount" id="12" type="int32"/>
    <field name="participantCapacity" id="13" type="int32" description="0 unless the relay is an edge"/>
    <field name="maxLeadNs" id="20" type="int64"/>
    <field name="processorWaitShare" id="21" type="float" description="Recent share of the time in which the relay waited for a CPU"/>
    <field name="batchCount" id="22" type="int32" description="Keys since the previous report"/>
    <field name="slowParentStripeCount" id="23" type="int32" description="Stripes from slowParent since the previous report"/>
    <field name="localParticipantCount" id="24" type="int32" description="Those on the host of a forwarding edge, which a drain does not move"/>
    <field name="isWarmingUp" id="25" type="uint8" description="1 while its lags are those of a cold process"/>
    <group name="firms" id="14">
      <field name="firmId" id="15" type="int32"/>
      <field name="delayNs" id="16" type="int32"/>
      <data name="zone" id="17" type="text"/>
    </group>
    <data name="relay" id="18" type="text"/>
    <data name="slowParent" id="19" type="text" description="Empty unless one parent's stripes trail the others"/>
  </sbe:message>
  <sbe:message name="StripeRequest" id="25">
    <field name="stripeIndex" id="1" type="uint8"/>
  </sbe:message>
  <sbe:message name="StripeTicket" id="26">
    <field name="ticket" id="1" type="Bytes16"/>
    <field name="dataPort" id="2" type="uint16"/>
  </sbe:message>
  <sbe:message name="Stripe" id="27" description="Followed by one equal part of a batch's ciphertexts, or by the XOR of all parts">
    <field name="epoch" id="1" type="int64"/>
    <field name="ciphertextId" id="2" type="int64" description="The term, followed by 40 bits of a counter"/>
    <field name="batchNumber" id="3" type="int64"/>
    <field name="totalLength" id="4" type="int32"/>
    <field name="fullLength" id="5" type="int32"/>
    <field name="stripeIndex" id="6" type="uint8" description="dataStripeCount for the parity"/>
    <field name="dataStripeCount" id="7" type="uint8"/>
  </sbe:message>
  <sbe:message name="ReportsOnly" id="31" description="From a forwarding edge to a replica, which then sends only keepalives on this connection"/>
  <sbe:message name="StripePosition" id="30" description="To each parent, which drops earlier stripes that still wait">
    <field name="firstNeededBatchNumber" id="1" type="int64"/>
  </sbe:message>
  <sbe:message name="FetchRequest" id="28" description="From a relay to a replica or another edge relay. For the sequence -1, followed by topics, and for -2 by a CheckpointRequest">
    <field name="epoch" id="1" type="int64"/>
    <field name="fromBatchNumber" id="2" type="int64" description="0 only locates sequence"/>
    <field name="lastBatchNumber" id="3" type="int64"/>
    <field name="sequence" id="4" type="int64"/>
    <field name="isGap" id="5" type="uint8" description="Served before old history"/>
    <field name="releasedBatchNumber" id="6" type="int64" description="The requester's release position"/>
    <field name="releasedHash" id="7" type="int64" description="Its running hash according to the leader; 0 if unknown"/>
    <field name="releasedTerm" id="8" type="int64" description="The term of that leader"/>
    <field name="includesEvents" id="20" type="uint8" description="As in Locate"/>
  </sbe:message>
  <sbe:message name="TopicStarts" id="40" description="Precedes the FetchEnd for the sequence -1">
    <field name="batchNumber" id="1" type="int64"/>
    <field name="sequence" id="2" type="int64"/>
    <field name="lastBatchNumber" id="3" type="int64" description="No firm may learn of this answer before that batch is released"/>
    <data name="topicSequences" id="4" type="bytes"/>
  </sbe:message>
  <sbe:message name="FetchEnd" id="29">
    <field name="nextBatchNumber" id="1" type="int64"/>
    <field name="status" id="2" type="Status"/>
    <field name="firstSequence" id="4" type="int64" description="With BEFORE_START, the oldest that is retained. With OK and includesEvents, that of a located batch that also holds the previous record. With UNAVAILABLE, -1 if the log is damaged there. Otherwise 0"/>
    <data name="reason" id="3" type="text"/>
  </sbe:message>
</sbe:messageSchema>

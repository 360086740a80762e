<?xml version="1.0" encoding="UTF-8"?>
<!-- Messages between a gateway and an ingress worker. docs/reference/gateway-protocol.md gives the rules. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
    package="org.bilbrook.protocol.sbe.gateway" id="2" version="3" byteOrder="littleEndian">
  <xi:include href="common-types.xml"/>
  <types>
    <type name="probe" primitiveType="uint8" length="52" description="The encoding of core.clock.Probe"/>
    <type name="datagramKey" primitiveType="uint8" length="16"/>
    <type name="tag" primitiveType="uint8" length="32"/>
  </types>

  <!-- Gateway to ingress -->

  <sbe:message name="Logon" id="1" description="The first message of a connection">
    <field name="clientInstanceId" id="1" type="int64" description="Random; constant while the client keeps its memory"/>
    <field name="attempt" id="3" type="int64" description="Increases with each logon of a client instance"/>
    <field name="gatewayId" id="4" type="uint16"/>
    <field name="isReconnect" id="5" type="uint8" description="1 if a logon of this client instance was accepted before"/>
    <field name="isPublisher" id="6" type="uint8" description="1 to publish results, 0 to submit orders"/>
    <field name="epoch" id="9" type="int64" description="From the client instance's LogonAccepted, or 0 before the first"/>
    <field name="maxVersion" id="10" type="uint16" description="The newest version that the client supports. The header has the oldest"/>
    <field name="renewalDigest" id="12" type="int64" description="The first bytes of the SHA-256 of LeaseRenewal.secret, or 0 if renewals have no secret"/>
    <field name="isConditional" id="13" type="uint8" description="1 to fail instead of fencing a live client"/>
    <data name="firm" id="7" type="text"/>
    <data name="token" id="8" type="text"/>
    <data name="receipt" id="11" type="text" description="From the latest Receipt, or empty"/>
  </sbe:message>

  <sbe:message name="Frame" id="2" description="A clock reading. orderCount protocol.OrderRecord entries follow, to the end of the message">
    <field name="firstGatewaySequence" id="1" type="int64" description="Of the first order, or of the next one if there is none"/>
    <field name="confirmedGatewaySequence" id="2" type="int64" description="The client has the outcomes up to and including it"/>
    <field name="baseTimeNs" id="3" type="int64" description="An order's stamp is this plus its time offset"/>
    <field name="probe" id="4" type="probe"/>
    <field name="orderCount" id="5" type="uint16"/>
    <field name="isWatermark" id="6" type="uint16" description="1 if every order stamped before the reading has been sent"/>
  </sbe:message>

  <sbe:message name="Standby" id="3" description="Instead of Logon as the first message: keeps the connection open for a later Logon">
    <field name="gatewayId" id="1" type="uint16"/>
    <field name="isPublisher" id="2" type="uint8"/>
    <field name="isPreferred" id="3" type="uint8" description="1 if this worker is the gateway's first endpoint"/>
    <field name="maxVersion" id="6" type="uint16" description="The newest version that the client supports. The header has the oldest"/>
    <field name="isConditional" id="7" type="uint8" description="1 from a standby publisher that has had no session. The block of 0.4.0 ends before it"/>
    <data name="firm" id="4" type="text"/>
    <data name="token" id="5" type="text"/>
  </sbe:message>

  <sbe:message name="LeaseRenewal" id="5" description="The only message of a connection without TLS, from a client that is logging on again">
    <field name="gatewayId" id="1" type="uint16"/>
    <field name="clientInstanceId" id="2" type="int64"/>
    <field name="number" id="3" type="int64" description="Increases with each renewal of the client instance, from 1"/>
    <field name="tag" id="4" type="tag" description="HMAC-SHA256 of the fields above, under the SHA-256 of the firm's token"/>
    <field name="secret" id="5" type="tag" description="The preimage of Logon.renewalDigest. The block of 0.4.0 ends before it"/>
  </sbe:message>

  <sbe:message name="OutcomeRequest" id="4" description="Asks for outcomes that the log retains, confirmed or not. At most one is unanswered">
    <field name="firstGatewaySequence" id="1" type="int64"/>
    <field name="endGatewaySequence" id="2" type="int64" description="Exclusive"/>
  </sbe:message>

  <!-- Ingress to gateway -->

  <sbe:message name="LogonAccepted" id="10" description="A Status precedes it, and any unconfirmed outcomes follow">
    <field name="nextGatewaySequence" id="1" type="int64" description="The service has no order from this number on"/>
    <field name="firstUnconfirmedGatewaySequence" id="2" type="int64" description="Outcomes are sent from this number on"/>
    <field name="epoch" id="3" type="int64" description="Identifies the history that sequence numbers refer to; never 0"/>
    <field name="datagramToken" id="4" type="int32" description="0 if the worker receives no datagrams"/>
    <field name="datagramKey" id="5" type="datagramKey" description="For protocol.DatagramCipher"/>
    <field name="hasLease" id="6" type="uint8" description="1 if the feed gets the end of this session, so that LeaseRenewal applies"/>
    <field name="canSkip" id="7" type="uint8" description="1 if the first frame may skip the orders that the previous session was sent"/>
  </sbe:message>

  <sbe:message name="Status" id="11" description="A timestamp to echo, and the current sending parameters">
    <field name="marketTimeNs" id="1" type="int64" description="Read immediately before the socket write"/>
    <field name="frameIntervalNs" id="2" type="int32" description="Longest time between two frames"/>
    <field name="lingerNs" id="3" type="int32" description="Longest time for which an order may wait for a frame"/>
    <field name="silenceTimeoutMs" id="4" type="int32" description="Silence after which the ingress counts as failed"/>
    <field name="clockStatus" id="5" type="uint8" description="Code of core.clock.ClockStatus"/>
    <field name="nextGatewaySequence" id="20" type="int64" description="The first order that this session has not received"/>
    <field name="datagramNumber" id="21" type="int64" description="The highest one received, or 0"/>
    <field name="lostDatagramCount" id="22" type="int32" description="Lower numbers that were skipped"/>
    <field name="gatewaySequenceLimit" id="23" type="int64" description="The client may take new orders below this number. Confirmations raise it"/>
    <field name="unconfirmedAllowanceBytes" id="30" type="int32" description="The outcomes that the client may leave unconfirmed by choice"/>
    <field name="framePhaseNs" id="31" type="int64" description="A time on the probes' monotonic clock at which a periodic frame is due, or 0 for a random phase"/>
  </sbe:message>

  <sbe:message name="Outcomes" id="12" description="protocol.OutcomeBlock entries follow, to the end of the message"/>

  <sbe:message name="SessionClosed" id="21" description="Like Disconnect, but the connection stays open for a Logon or a Standby">
    <field name="code" id="1" type="uint8" description="Code of protocol.DisconnectCode"/>
    <data name="reason" id="2" type="text"/>
  </sbe:message>

  <sbe:message name="Disconnect" id="13" description="The last message of a connection that the ingress closes">
    <field name="code" id="1" type="uint8" description="Code of protocol.DisconnectCode"/>
    <data name="reason" id="2" type="text"/>
  </sbe:message>

  <sbe:message name="StandbyAccepted" id="14" description="Answers Standby, and is repeated every 100 ms until the Logon">
    <field name="marketTimeNs" id="1" type="int64" description="Read immediately before the socket write"/>
  </sbe:message>

  <sbe:message name="Move" id="15" description="On either connection: send Logon on the standby connection, and use the session until it is accepted"/>

  <sbe:message name="UseStream" id="16" description="A datagram is lost or overdue: resend on the stream from the last Status's nextGatewaySequence"/>

  <sbe:message name="StoredOutcomes" id="17" description="Answers an OutcomeRequest with a prefix of its range. protocol.OutcomeBlock entries follow, to the end of the message">
    <field name="firstGatewaySequence" id="1" type="int64" description="Above the requested one if retention has deleted outcomes"/>
  </sbe:message>

  <sbe:message name="Receipt" id="18" description="To be presented in the next Logon">
    <data name="receipt" id="1" type="text" description="Opaque proof of a commit, which only the service can create"/>
  </sbe:message>

  <sbe:message name="ServerStatus" id="19" description="On both connections">
    <field name="progress" id="1" type="ServerProgress"/>
  </sbe:message>

  <sbe:message name="Endpoints" id="20" description="After the first message, and when the topology changes">
    <data name="endpoints" id="1" type="text" description="Lines of node, zone, host and port"/>
  </sbe:message>
</sbe:messageSchema>

<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
    package="org.bilbrook.protocol.sbe.time" id="5" version="1" byteOrder="littleEndian"
    description="Market time between service nodes, over mutual TLS">
  <xi:include href="common-types.xml"/>

  <sbe:message name="TimeRequest" id="1" description="From any node to each replica">
    <field name="sendTimeNs" id="1" type="int64" description="The requester's monotonic time"/>
    <field name="marketTimeNs" id="2" type="int64" description="The requester's market time; 0 if not synchronized"/>
  </sbe:message>

  <sbe:message name="TimeReply" id="2">
    <field name="requestSendTimeNs" id="1" type="int64" description="Echo of TimeRequest.sendTimeNs"/>
    <field name="receiveTimeNs" id="2" type="int64" description="The replica's monotonic time at the request"/>
    <field name="sendTimeNs" id="3" type="int64" description="The replica's monotonic time at this reply"/>
    <field name="kernelId" id="4" type="int64" description="Identifies the monotonic clock; 0 if unknown"/>
    <field name="hostOffsetNs" id="5" type="int64" description="The host's real-time clock minus its monotonic clock"/>
    <field name="anchorMonotonicNs" id="6" type="int64" description="A point on the mapping from monotonic to market time"/>
    <field name="anchorMarketNs" id="7" type="int64"/>
    <field name="slew" id="8" type="double" description="The mapping's slope minus 1"/>
    <field name="stepFloorNs" id="9" type="int64" description="The latest logged time to which market time was stepped"/>
    <field name="boundNs" id="10" type="int64" description="The replica's market time error bound"/>
    <field name="isSynchronized" id="11" type="uint8"/>
  </sbe:message>
</sbe:messageSchema>

<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
    package="org.bilbrook.protocol.sbe.time" id="5" version="3" byteOrder="littleEndian"
    description="Market time between service nodes, over mutual TLS">
  <xi:include href="common-types.xml"/>

  <sbe:message name="TimeProbe" id="1" description="Sent periodically by both ends of a link">
    <field name="sendTimeNs" id="1" type="int64" description="The sender's monotonic time"/>
    <field name="echoSendTimeNs" id="2" type="int64" description="sendTimeNs of the last probe received"/>
    <field name="echoReceiveTimeNs" id="3" type="int64" description="The sender's monotonic time at that probe"/>
    <field name="kernelId" id="4" type="int64" description="Identifies the monotonic clock; 0 if unknown"/>
    <field name="hostOffsetNs" id="5" type="int64" description="The host's real-time clock minus its monotonic clock"/>
    <field name="hostSlew" id="6" type="double" description="The rate at which hostOffsetNs grows"/>
    <field name="anchorMonotonicNs" id="7" type="int64" description="A point on the mapping from monotonic to market time"/>
    <field name="anchorMarketNs" id="8" type="int64"/>
    <field name="slew" id="9" type="double" description="The mapping's slope minus 1"/>
    <field name="stepFloorNs" id="10" type="int64" description="The latest logged time to which market time was stepped"/>
    <field name="medianLinkBoundNs" id="11" type="int64" description="The median error bound of the sender's links"/>
    <field name="majorityBoundNs" id="21" type="int64" description="The error bound within which the sender reads a majority of the replicas"/>
    <field name="referenceOffsetNs" id="12" type="int64" description="The reference's market time, by the sender's direct link, minus the sender's"/>
    <field name="referenceSlew" id="13" type="double" description="The rate of the reference's market time against the sender's monotonic clock, minus 1"/>
    <field name="referenceBoundNs" id="14" type="int64" description="The error bound of referenceOffsetNs; -1 without a reference"/>
    <field name="hasEcho" id="15" type="uint8"/>
    <field name="isSynchronized" id="16" type="uint8"/>
    <field name="isDoubtful" id="17" type="uint8"/>
    <field name="isSlow" id="18" type="uint8" description="The sender is a replica that finds itself too slow to lead"/>
    <group name="healthReport" id="19" description="A replica's health measures, in a fixed order">
      <field name="delayNs" id="20" type="int64"/>
    </group>
  </sbe:message>
</sbe:messageSchema>

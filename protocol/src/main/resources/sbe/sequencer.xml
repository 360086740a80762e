<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
    package="org.bilbrook.protocol.sbe.sequencer" id="1" version="1" byteOrder="littleEndian">
  <xi:include href="common-types.xml"/>
  <sbe:message name="Heartbeat" id="1"/>
</sbe:messageSchema>

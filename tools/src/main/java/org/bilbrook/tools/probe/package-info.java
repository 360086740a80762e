/** Participants that deviate from the client library, to test what the feed reveals and accepts. */
package org.bilbrook.tools.probe;

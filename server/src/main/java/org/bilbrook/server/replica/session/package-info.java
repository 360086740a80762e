/** The leader's side of the source protocol: sessions, order streams and liveness. */
package org.bilbrook.server.replica.session;

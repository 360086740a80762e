/** Non-blocking, message-framed TCP and TLS. */
package org.bilbrook.transport;

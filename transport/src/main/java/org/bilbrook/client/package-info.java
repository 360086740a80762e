/**
 * A firm's credentials file. The service writes it and the clients read it, so this package is in
 * the transport module, below both.
 */
package org.bilbrook.client;

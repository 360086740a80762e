/** Drives simulated gateways and participants through the public client library. */
package org.bilbrook.tools.load;

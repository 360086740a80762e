/** Sources of order stamps and of the error bound that a gateway reports. */
package org.bilbrook.client.clock;

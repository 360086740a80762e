/** Aeron Cluster as an arrival-order sequencer, and the comparison of the service with it. */
package org.bilbrook.tools.peer;

/** Gives each busy-polling thread a CPU of its own, in cooperation with the host's other nodes. */
package org.bilbrook.server.affinity;

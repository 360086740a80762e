/** Runs a scenario from start to report: topology, cluster, load, faults, progress and clean-up. */
package org.bilbrook.tools.run;

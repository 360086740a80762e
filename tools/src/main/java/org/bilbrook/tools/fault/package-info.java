/** Chooses the victims of a scenario's faults, and applies the faults to nodes and clients. */
package org.bilbrook.tools.fault;

/**
 * Checks every promise against what the clients of a benchmark run observed. It shares no ordering
 * code with the service.
 */
package org.bilbrook.checker;

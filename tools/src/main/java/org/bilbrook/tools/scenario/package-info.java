/**
 * Scenario files and everything that follows from one and its seed: simulated clocks, path delays
 * and the open-loop order schedule. Nothing here reads a real clock. Times are <em>scenario
 * time</em>: nanoseconds from the end of warm-up, negative during warm-up.
 */
package org.bilbrook.tools.scenario;

/**
 * Runs a scenario's clocks and load through the real estimator, model builder and orderer in
 * virtual time, and scores the result beside other ordering rules.
 */
package org.bilbrook.tools.simulate;

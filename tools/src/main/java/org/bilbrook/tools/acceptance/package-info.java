/**
 * Records a cluster under random faults for the promise checker. It uses only the public clients
 * and the operator's interfaces.
 */
package org.bilbrook.tools.acceptance;

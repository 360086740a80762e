/** Detects slow nodes by comparing them with their peers, and decides where their work goes. */
package org.bilbrook.core.health;

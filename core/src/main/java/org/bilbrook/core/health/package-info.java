/** Detects slow nodes by comparing them with their peers. */
package org.bilbrook.core.health;

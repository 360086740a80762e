/** The bilbrook command. */
package org.bilbrook.cli;
